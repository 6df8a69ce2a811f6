# Journal

Each file records one decision or one bug: the problem, the options with their numbers, and the wrong guesses. A file describes the code of its time; [docs/](../docs) describes today's.

[Measurements and reviews](#measurements-and-reviews) · [Commit path](#commit-path) · [Reads, views and caches](#reads-views-and-caches) · [Hot objects and locks](#hot-objects-and-locks) · [Overload and admission](#overload-and-admission) · [Functions and calls](#functions-and-calls) · [Watches and live queries](#watches-and-live-queries) · [Indexes and queries](#indexes-and-queries) · [Change feed](#change-feed) · [Backup and restore](#backup-and-restore) · [Standby and promotion](#standby-and-promotion) · [Import and export](#import-and-export) · [Failure detection and failover](#failure-detection-and-failover) · [Damage and lost servers](#damage-and-lost-servers) · [Placement, zones and growth](#placement-zones-and-growth) · [Storage and memory](#storage-and-memory) · [Upgrades and formats](#upgrades-and-formats) · [Rights and credentials](#rights-and-credentials) · [JSON values](#json-values) · [TypeScript client](#typescript-client) · [Operation and interfaces](#operation-and-interfaces) · [Tests and CI](#tests-and-ci)

## Measurements and reviews

- [A leader per shard, with Paxos Commit over the shards](architecture.md)
- [The baseline, v0.1.0](baseline.md)
- [A check of the replaced tests, and of the older reproduction cases](checked-tests-and-cases.md)
- [Figures of the rewritten commit path](commit-path-figures.md)
- [Counting and removing tuning constants](constants.md)
- [What cluster version 3 costs the commit path](cost-of-cluster-version-3.md)
- [What the fixes after ac969c7 cost the main job](cost-of-the-fixes.md)
- [What indexes, the change feed and continuous backup cost](feature-costs.md)
- [A verdict on each promise](promise-check.md)
- [An independent check of the promises](independent-check.md)
- [An independent test of the late changes](independent-test-of-late-changes.md)
- [An independent test of queues and budgets](independent-test-of-queues-and-budgets.md)
- [Independent test of range rights, schemas, JSON Patch and the Python client](independent-test-of-ranges-and-schemas.md)
- [An independent test of the standby](independent-test-of-the-standby.md)
- [Independent test of relays, session moves and live lists](independent-test-of-watches-and-lists.md)
- [Comparing Go, TypeScript and HTTP](interface-comparison.md)
- [Each interface against b69ded6](interface-times.md)
- [One-machine figures for placement, advisory locks and calls](one-machine-figures.md)
- [Which of the server's optimizations stay](optimization-ablation.md)
- [The peak on separate machines](peak-on-separate-machines.md)
- [Searching for performance cliffs](performance-cliffs.md)
- [Promises that the release 141b739 did not make](promises.md)
- [Review of the code against its dependencies](review.md)
- [Figures of the second release](second-release-figures.md)
- [Figures of earlier releases and superseded builds](earlier-figures.md)
- [The runs on 120 machines](separate-machines.md)
- [Every target, met or missed](targets.md)
- [Where the time goes at the peak](where-the-time-goes.md)
- [Three admitted limits, and why they stay](admitted-limits-that-stay.md)
- [Four admitted limits that stay](four-limits-of-rights-and-content.md)
- [What the changes since 65449ab cost](cost-of-cluster-version-4.md)
- [Independent tests of the fixes since 65449ab](independent-tests-of-cluster-version-4.md)
- [The peak when a tenth of the machines are slow](peak-with-slow-machines.md)
- [Independent tests of the speed changes](independent-tests-of-the-speed-changes.md)
- [One probe stalled for 11.7 s on 120 machines (open)](unexplained-stall.md)
- [Every bug since 65449ab](bugs-since-65449ab.md)
- [Promises that became weaker after 65449ab](weakened-promises.md)
- [The last check](last-check.md)

## Commit path

- [A released Go client could not parse a pending attempt](attempt-text-order.md)
- [Who owns a buffer](buffer-ownership.md)
- [A released setting stopped the upgraded server](busy-poll-setting.md)
- [Client CPU per commit](client-cpu.md)
- [The Go client's data path](client-data-path.md)
- [Should a client talk to leaders, or only to its home server?](client-routing.md)
- [Attempt times without a wall clock](cluster-time.md)
- [The CPU of one commit in the state machine](commit-cpu.md)
- [A commit on thousands of shards stops small servers](commit-on-thousands-of-shards.md)
- [Commit times, and snapshots in real-time order](commit-times.md)
- [Wake-ups, frames, syncs and disk bytes per commit](cost-per-commit.md)
- [Deferred work shares frames and syncs](deferred-frames-and-syncs.md)
- [Deltas in the log](deltas.md)
- [Acceptors reply to the coordinator, or through the leader](faster-paxos-commit.md)
- [Pacing the event loop](flush-pacing.md)
- [A large frame between servers counted as silence](frames-in-transit-between-servers.md)
- [Frames per commit on 120 servers](frames-per-commit.md)
- [Helper threads](helper-threads.md)
- [Dating idempotency records, and recognising their requests](idempotency-records.md)
- [The path between the node and the kernel](io-path.md)
- [Several cores for one server](lanes.md)
- [The lock table, a write skew and a stale absent read](lock-table.md)
- [Which shard remembers an outcome, and for how long](outcome-retention.md)
- [A padded commit disabled a shard](padded-commit.md)
- [The participant's share of a commit](participant-data-path.md)
- [Phase 2a to all five acceptors, or to a quorum first](phase-2a-fan-out.md)
- [A large commit loads its objects again in each attempt](repeated-loads-of-a-large-commit.md)
- [The path of a request through the front end](request-path.md)
- [Results of calls and refreshes overflowed a slow link](results-overflow-a-slow-link.md)
- [The short path on separate machines](short-path.md)
- [One client's latency](single-client-latency.md)
- [A slow link to a client counted as a dead server](slow-client-links.md)
- [What the slowest percent waits for](tail-latency.md)
- [Where a commit spends its time on five servers](where-a-commit-spends-its-time.md)
- [Connections between servers](transport.md)
- [Reference edits after a put were quadratic](edits-after-a-put-were-quadratic.md)
- [A second run ended the retention of a wide attempt's record](second-run-ended-a-retention.md)

## Reads, views and caches

- [Views without a validation round](atomic-reads.md)
- [Confirming a ballot per link instead of per shard](ballot-confirmation.md)
- [The client's cache, and the cost of a client](client-cache.md)
- [Finding stale copies by vector clock](client-clocks.md)
- [Errors that rested on a stale copy were final](errors-from-stale-copies.md)
- [A transaction committed after an ignored error](ignored-read-errors.md)
- [A large view on starved cores fails as unavailable (open)](large-view-on-starved-cores.md)
- [A large commit on starved cores misses its deadline (open)](large-commit-on-starved-cores.md)
- [Listing an object's counters](listing-counters.md)
- [100,000 reads of one object's counters stopped the cluster](many-reads-of-one-object.md)
- [Reads that follow a redirect](redirected-reads.md)
- [A traversal with 500,000 labels occupied its server](traversal-with-many-labels.md)
- [One validation could hold gigabytes of contents](validation-pins-contents.md)
- [Wide views beside busy writers](views.md)
- [A read with a stale hint failed with the hinted shard](read-with-a-stale-hint-fails.md)

## Hot objects and locks

- [An add starved behind bounded adds](add-starvation.md)
- [Advisory locks and batches](advisory-locks.md)
- [A batch hid the overflow of a transaction's deltas](batch-hides-delta-overflow.md)
- [A batch waits and does not die](batch-priority.md)
- [An idle leader kept its table of blocked writers](blocked-writers-of-an-idle-leader.md)
- [Cancelled updates still got their locks, and blocked a hot object](cancelled-updates-held-locks.md)
- [Reservations on several objects, and holds of wide views](client-contention.md)
- [Transactions wait for several slow updates](cliff-behind-slow-updates.md)
- [Placement before the first transaction](cold-start.md)
- [Overloaded updates of two hot objects lost most of their commit rate](collapse-of-overlapping-updates.md)
- [A committed batch ran again](committed-batch-ran-again.md)
- [Each reset of a link queued the waiting lock requests again](copies-of-lock-requests.md)
- [Calls about other consumers or indexes starved a distant client's creation](creation-starved-by-unrelated-calls.md)
- [The grants of locks overflowed a client's connection](grants-overflowed-a-connection.md)
- [An object kept its group across a deletion](group-survived-a-batched-delete.md)
- [Hot objects](hot-objects.md)
- [When to lock, and a handoff in one round trip](lock-handoff.md)
- [What a turn on a hot object consists of](turns-on-hot-objects.md)
- [Reading other shards before a lock's grant](lock-prefetch.md)
- [A hot object spreads a pending attempt's locks](locks-behind-a-pending-attempt.md)
- [A pending attempt keeps its locks on healthy shards](locks-of-pending-attempts.md)
- [A paused client blocks a hot object for one lease per queued update](paused-client-blocked-a-hot-object.md)
- [The model reported a correct counter read as stale](provisional-counter-read.md)
- [A write had two versions](provisional-versions.md)
- [One reader could block a key's writers for ever](reader-starves-writers.md)
- [A released client's wide view starved once its objects had moved](released-views-starve-after-moves.md)
- [Updates that left their batches ran 55 times each](reruns-of-members-that-leave.md)
- [Plain updates keep their locks](sequencer-for-updates.md)
- [Updates that compute inside their functions stalled](stalls-of-computing-updates.md)
- [The controller replaced servers that were only short of CPU](starved-servers.md)
- [Conflicts on objects that are not hot](update-intents.md)
- [An update that outlasted its lease stalled the other writers, and never committed](updates-that-outlast-their-lease.md)
- [Pruning vector clocks](vector-clocks.md)
- [Wide transactions starved during an upgrade](wide-transactions-starve-in-upgrade.md)
- [A series of advisory locks with reads starves a writer](writer-starved-by-locked-reads.md)
- [A hot object's queue mistakes a slow spell for an overload (open)](hot-queue-mistakes-a-slow-spell.md)
- [A lost shard blocks hot objects on healthy shards](lost-shard-blocks-hot-objects.md)
- [One pause locked a client out of a hot object](paused-client-lost-its-turns.md)
- [A pending batch locks shards that share no transaction with the lost one (open)](pending-batch-locks-other-shards.md)
- [A user with a range right starved on a busy object](range-rights-starve-on-busy-objects.md)
- [An update of a hot object starved without a fault](updates-of-hot-objects-starve.md)
- [Updates of several hot objects are refused far below the limit (open)](several-hot-objects.md)
- [One client could use all lock requests or resolves of a server](client-shares-of-locks-and-resolves.md)

## Overload and admission

- [Admission by measured queue delay](admission.md)
- [Conflicts as a sign of congestion](conflicts-as-congestion.md)
- [Catching up comes before bulk writes](catch-up-before-bulk-writes.md)
- [An overloaded hot object stopped committing](collapse-of-an-overloaded-hot-object.md)
- [Updates of two hot objects were refused far below their timeout](false-refusals-of-overlapping-updates.md)
- [Lock requests are refused by their object's measured delay](lock-admission.md)
- [Requests for a lost shard get a client's healthy transactions refused](lost-shard-fills-request-limit.md)
- [The backlog of one hot object starves the other contended objects of its server](one-backlog-fills-the-lock-budget.md)
- [Refusals in an outage and at the start of an overload](outage-refusals.md)
- [Overload control](overload.md)
- [A refusal of large results was repeated for other transactions](refusal-of-call-results.md)
- [A growing pool of workers is refused](refused-growing-pool.md)
- [Bounding what one request costs](request-bounds.md)
- [One scheduler, and limits that servers grant](scheduler.md)
- [The first refusals of an overload take a second](slow-first-refusals.md)
- [After one slow update, a hot object kept refusing updates](slow-update-caused-lasting-refusals.md)
- [Refusals for a size that was no longer true](stale-size-refusals.md)
- [Refusals after 30,000 sessions have connected](warm-up-refusals.md)
- [The first requests of an overload are refused only at their deadline](warm-up-admits-a-backlog.md)
- [Large commits for a lost shard got healthy shards refused](parked-commits-fill-the-byte-budget.md)
- [One slow server limited a client's transactions on all servers](slow-server-limits-all-transactions.md)
- [A view fails as unavailable long after the outage limit (partly open)](view-outlasts-the-outage-limit.md)
- [One server's death under 20,000 watchers failed writes](dial-storm-after-a-server-dies.md)
- [Waits that one commit woke failed as overloaded](woken-waits-failed-as-overloaded.md)

## Functions and calls

- [A reader could not resolve its own call](call-of-a-reader-stays-pending.md)
- [A queue and an overlay for calls](call-queue.md)
- [A call on an unavailable shard was retried until its deadline](call-retried-until-its-deadline.md)
- [A sequencer for calls](call-sequencer.md)
- [Where a call's time goes](call-time.md)
- [The worker's path for one call](call-worker.md)
- [Calls on an object that clients lock ran six times each](calls-beside-locked-updates.md)
- [Calls](calls.md)
- [Where deployed functions are stored](function-deployment.md)
- [Shorter machine code for functions](function-machine-code.md)
- [The engine that runs functions](function-sandbox.md)
- [Functions are system objects](functions-as-objects.md)
- [An interrupted deployment replaced a later one](interrupted-deployment.md)
- [A backup with a function module never finished over a slow link](module-transfer-timeout.md)
- [The repeat of a committed call failed once its function was removed](repeat-after-function-removal.md)
- [Functions repeated the IDs of generators that init had seeded](seeded-generators-in-functions.md)
- [One client's calls got every other client refused](calls-filled-the-request-budget.md)
- [An HTTP call panicked if its function returned a failed patch](http-call-panicked-on-a-failed-patch.md)
- [A package-level counter in a function still repeats its IDs](package-level-counters.md)
- [Queued calls failed long before their timeout](queued-calls-fail-early.md)
- [An overload of a slow function was never refused](slow-function-is-never-refused.md)
- [Calls are admitted by their own effect on the server](call-admission.md)
- [The sequencer kept borrowed keys, and a batch could be 15 times its limit](call-batches-kept-too-much.md)
- [A call on a paused server could fail as too large](paused-call-is-too-large.md)
- [A call failed at the start of a split](call-failed-at-the-start-of-a-split.md)

## Watches and live queries

- [IsCurrent was true during an outage](current-watcher-in-outage.md)
- [Frames of watches on 120 servers](frames-of-watches.md)
- [HTTP watches ended without their error at a graceful stop](http-watch-last-message.md)
- [Live queries](live-queries.md)
- [A live query's frames did not raise the client's time](live-query-frames-and-client-time.md)
- [Live queries on a slow link never finished loading](live-query-restarts-on-slow-link.md)
- [A live query with a long interval was declared stalled](live-query-with-long-interval-stalls.md)
- [A live query with slow cuts sent no frames](live-query-with-slow-cuts.md)
- [A live query sent no frame if each cut had a member that took over 4 s to load](live-query-with-slow-members.md)
- [Overlapping targets counted twice towards a watch's limit](nested-watch-prefixes.md)
- [Watchers' reloads overflowed the links between servers](reloads-flood-links.md)
- [An HTTP watch on an isolated server looked current](stalled-http-watch.md)
- [A rolling restart ended watches](watch-ends-at-graceful-stop.md)
- [A watch never finished its load](watch-load-starvation.md)
- [What watchers cost the commits](watch-load.md)
- [Ordering the changes of a watch](watch-order.md)
- [Watches continue after a gap, and show changes within 100 ms](watch-resumption.md)
- [Idle HTTP watches made a server refuse every call](watches-exhaust-the-call-budget.md)
- [Many watches of one client overflowed its connection](watches-overflow-one-connection.md)
- [A client's watches starved its reads](watches-starved-reads.md)
- [A live query was refused by its index's former definition](live-query-refused-by-a-former-definition.md)
- [A watch on a link that was slower than its changes got no frame](watch-on-a-slow-link-gets-no-frame.md)
- [Watches did quadratic work on the event loop](watches-do-quadratic-work.md)
- [A watch of a group does not visit each key's directory](opening-a-watch-of-a-group.md)
- [Waking watchers instead of polling them](waking-watchers.md)
- [A new leader's work for watches follows what has changed](watches-at-a-new-leader.md)
- [A watch grew past 100,000 objects, and a later restart ended it](watch-grew-past-its-limit.md)
- [A watch scanned its prefixes one round trip at a time](watch-scanned-prefixes-in-sequence.md)

## Indexes and queries

- [A delayed copy of `index create` undid a later drop](delayed-index-requests.md)
- [A dropped index still needed its shards](dropped-index-needed-its-shard.md)
- [A dropped unique index refused commits](dropped-index-refused-commits.md)
- [One unavailable shard stopped all expiry](expiry-behind-an-unavailable-shard.md)
- [An index build on large objects never ended](index-build-of-large-objects.md)
- [Index requests state a version, which is checked by name](index-expected-versions.md)
- [Conditions and times meant something else than they said](index-grammar-and-encoding.md)
- [Declared indexes](indexes.md)
- [A new live query used an index that had been replaced](live-query-of-a-replaced-index.md)
- [A commit held the old contents of all its indexed objects](memory-of-indexed-deletions.md)
- [A null bound of a key query selected nothing](null-key-bound.md)
- [Indexes returned long keys out of order](order-of-long-keys.md)
- [An index partitioned by a field](partitioning-by-field.md)
- [Queries](queries.md)
- [Queries used the definition of a dropped index](recreated-index.md)
- [Some RFC 3339 times were indexed as null](rfc-3339-variants.md)
- [A scan showed a version that was never stored](scan-showed-unstored-version.md)
- [Arrays, case, sums and query roots](search-and-totals.md)
- [Dropping an index took eight times as many transactions as it needed](slow-index-drop.md)
- [An object with many index entries could not be deleted](undeletable-indexed-object.md)
- [A unique index became ready over duplicates](unique-index-over-duplicates.md)
- [Pages of a unique index skipped a temporary duplicate](unique-page-skipped-duplicate.md)
- [TypeScript's `createIndex` ignored an unknown option](unknown-index-option.md)
- [An unset time expired its object at once](unset-time-expired.md)
- [A condition did not cover the end of its page](condition-missed-the-end-of-a-page.md)
- [Dropping one expiring index stopped all expiry](dropped-index-stopped-all-expiry.md)
- [A server of b69ded6 gave a new index another meaning](index-created-during-an-upgrade.md)
- [Indexes that an earlier release built wrongly](migration-of-defective-indexes.md)
- [A missing bound was taken for the value null](null-query-bound.md)
- [A query after an unfit write failed as too large](query-after-an-unfit-write.md)
- [`Wait` slept for a minute after its index was replaced](wait-missed-a-replaced-index.md)
- [A write of very many index entries may never commit (partly open)](write-of-many-entries-never-commits.md)
- [A condition without a Cherokee letter could depend on its case](condition-that-orders-cherokee.md)
- [The list showed a suspension before shards enforced it](suspension-is-listed-early.md)

## Change feed

- [The change feed](change-feed.md)
- [A change of the feed was lost with one damaged copy](change-lost-with-one-damaged-copy.md)
- [Changes travel with the replica, and expire at one time](changes-as-replica-state.md)
- [A consumer behind other keys' changes seemed idle](consumer-idle-behind-backlog.md)
- [`changes --consumer | producer` acknowledged what the producer never read](consumer-pipe.md)
- [Requests about consumers expect a version](consumer-versions.md)
- [Two workers held one key's transactions after a failover](consumer-workers-overlap-in-a-failover.md)
- [A rebuilt server kept deleted values for up to twice the retention](copied-changes-expire-late.md)
- [A delayed copy of a consumer's reset or deletion lost commits](delayed-consumer-requests.md)
- [Expired changes returned as a gap after a restart](expired-changes-returned-as-a-gap.md)
- [A reader behind the end of the feed advanced by a fraction of a page](feed-catch-up.md)
- [Pages of the change feed overflowed one connection](feed-pages-overflow-one-connection.md)
- [Partitions of the change feed](feed-partitions.md)
- [A late receive released a lease that its worker held](late-receive-released-a-lease.md)
- [A waiting read of the feed after `latest` skipped transactions](latest-cursor-moved-during-a-wait.md)
- [Idle workers excluded a consumer's acknowledgements](long-polls-exclude-acknowledgements.md)
- [A watch kept an overwritten value](recovered-change-order.md)
- [Renewals of a lost lease stopped a consumer after a failover](renewals-of-lost-leases.md)
- [The runbook's repair missed expired changes](repair-misses-expired-changes.md)
- [A batch's download outlasted its lease](slow-download-outlasts-the-lease.md)
- [A server with a stale layout expired retained changes](stale-layout-expired-changes.md)
- [A continuous backup downloaded unchanged modules after each interruption](unchanged-modules-downloaded-again.md)
- [A consumer acknowledged a transaction inside a torn line](consumer-file-torn-line.md)
- [A backlog of copied changes was read slowly](copied-changes-are-read-slowly.md)
- [The Kafka example reordered a key's changes after a refusal](kafka-example-reordered.md)
- [Skipping a failing batch dropped the backlog of other partitions](skipping-a-batch-dropped-a-backlog.md)
- [Without the metadata's shard, change logs filled healthy disks](change-logs-filled-healthy-disks.md)
- [A Python consumer stopped at one large transaction](python-consumer-stopped-at-a-large-transaction.md)
- [Idle long polls starved partitions that had changes](idle-polls-starved-partitions.md)
- [One reader could fill the table of consumers](one-reader-filled-the-consumer-table.md)

## Backup and restore

- [Deleted values outlasted the archive's retention](abandoned-archive-uploads.md)
- [A restart of a lagging continuous backup left a gap](archive-gap-after-restart.md)
- [A step of the writer's clock made `--as-of TIME` select another state](archive-times-after-a-clock-step.md)
- [An archive continued in an empty mount point](archive-written-to-mount-point.md)
- [A restored time had the functions of a later one](archived-functions-time.md)
- [`--as-of` could return a half-restored state](archived-restore.md)
- [Two archives shared a consumer](archives-share-a-consumer.md)
- [The message "`--as-of TIME` selects it again" omitted `--server-clock-lag`](as-of-message-omitted-the-clock-lag.md)
- [A backup that began during a restore lacked objects](backup-during-restore.md)
- [A backup that could restore nothing showed no lag](backup-lag-without-a-full-backup.md)
- [A backup needed servers that had been replaced](backup-needs-replaced-servers.md)
- [A backup replaced a symbolic link](backup-to-symbolic-link.md)
- [Continuous backup](continuous-backup.md)
- [One damaged full backup made a day of the archive unrestorable](damaged-full-backup.md)
- [A continuous backup without a full backup did not create its deleted consumer again](deleted-backup-consumer.md)
- [An archive that had lost its files showed no lag](emptied-archive-shows-no-lag.md)
- [One foreign file stopped the continuous backup and every restore](foreign-file-in-the-archive.md)
- [A full archive disk stayed full](full-archive-disk-stays-full.md)
- [A full backup with a future time delayed the next ones](full-backup-with-a-future-time.md)
- [A restored time had older functions than objects](functions-archived-late.md)
- [A restore had a function that was removed while the archive did not answer](functions-not-polled-during-a-blocked-upload.md)
- [A restore missed an index that was created as it began](index-created-during-a-restore.md)
- [`--as-of latest` ignored the newest changes after the clock was set back](latest-cut-after-a-clock-step.md)
- [`restore --as-of latest` could not be resumed](latest-restore-cannot-resume.md)
- [The writer finds and replaces lost files](lost-archive-files.md)
- [A new key could not restore its archive](new-key-without-a-full-backup.md)
- [Writing checkpoints to Pebble](object-store.md)
- [A backup that keeps up, and a parallel restore](parallel-backup.md)
- [Repeated requests for a snapshot page exhausted memory](repeated-snapshot-pages.md)
- [The rerun of a finished restore created a dropped index again](rerun-of-a-finished-restore.md)
- [Keeping applications out of a restore](restore-gate.md)
- [A restore or import of many counters failed on small servers](restore-of-many-counters-on-small-servers.md)
- [An intact backup with many counters could not be restored](restore-of-many-counters.md)
- [A restore failed on a slow link](restore-on-a-slow-uplink.md)
- [A restore failed on a slow link to the cluster](restore-over-a-slow-uplink.md)
- [A restore was refused once the file of a function's removal had expired](restore-refused-after-expired-removal.md)
- [A restore to a time in an outage was refused for later changes of the functions](restore-refused-for-changes-after-an-outage.md)
- [What a restore does with consumers, roles and revocations](restored-metadata.md)
- [S3: retries, credentials, versions and Google Cloud Storage](s3-retries-and-services.md)
- [One damaged block prevented any salvage](salvage-with-damage.md)
- [A restore to a time without cuts had later commits if a server's clock was behind](server-clock-behind-in-a-long-interruption.md)
- [A full backup over a slow link hides later cuts](slow-full-backup-hides-later-cuts.md)
- [Snapshots for backup and export](snapshots.md)
- [A restore to the first seconds after an interruption had outdated functions](stale-functions-after-an-interruption.md)
- [A stalled upload ended all full backups](stalled-archive-upload.md)
- [One slow batch made a hot object refuse its whole queue](stalled-first-batch.md)
- [One stalled S3 listing ended all full backups](stalled-listing-ends-full-backups.md)
- [A server with a stalled store kept leading](stalled-store.md)
- [A superseded restore undid later commits](superseded-restore.md)
- [A restore to a time selects by markers in the feed](time-markers.md)
- [A restore to a time that the backup's clock had skipped lacked commits](time-that-the-backup-clock-skipped.md)
- [A released `backup` had half transactions during the upgrade](torn-backup-during-upgrade.md)
- [Limits of backups that need a new feature](backup-and-deployment-limits.md)
- [A continuous backup kept the former certificate authority](backup-kept-the-former-authority.md)
- [A continuous backup retried for ever on another cluster](backup-retried-on-another-cluster.md)
- [A copy of an archive shared its consumer](copied-archive-shared-its-consumer.md)
- [Empty pages of a listing counted as a stall](empty-pages-counted-as-a-stall.md)
- [The expiry trusted a damaged full backup](expiry-trusted-a-damaged-full-backup.md)
- [The state of a finished restore made a later one write nothing](finished-restore-left-its-state.md)
- [One locked version kept every change for ever](object-lock-kept-every-change.md)
- [Two overlapping backup writers left a consumer that lagged for ever](orphan-consumer-of-overlapping-writers.md)
- [A profile's endpoint was ignored](profile-endpoint-was-ignored.md)
- [The runbook's repair imported the feed's previous values](repair-imported-previous-values.md)
- [The runbook's repair silently left expired objects deleted](repair-skipped-expired-objects.md)
- [A restore brought back withdrawn rights](restore-brought-back-withdrawn-rights.md)
- [The bucket's region was not learned from a refusal](s3-region-was-not-learned.md)
- [A restore or promotion dropped an unfinished replacement of an index](unfinished-replacement-was-dropped.md)
- [A standby's waiting backup exited when its servers restarted](waiting-backup-exited-at-a-restart.md)
- [A starting backup can exceed a small `--memory` (open)](starting-backup-exceeds-a-small-memory-limit.md)
- [A continuous backup did not notice a damaged file of changes (open if it is encrypted)](damaged-file-of-changes.md)

## Standby and promotion

- [A client moves to a restored cluster only after a promotion](explicit-promotion.md)
- [A standby cluster, and its fence](standby.md)
- [A plain promotion finished an abandoned `--accept-loss`](abandoned-accept-loss.md)
- [One transaction of adds stopped a standby](adds-to-large-objects.md)
- [A command of 65449ab skipped the redo log's segments](earlier-follower-skipped-segments.md)
- [A former primary that lacked commits was "0s behind"](former-primary-without-lag.md)
- [Numbers of one cluster that were used in another](numbers-across-promotions.md)
- [The primary stayed paused after its standby had failed](pause-outlasted-the-standby.md)
- [The promotion of a fenced cluster hid its loss](promotion-of-a-fenced-cluster.md)
- [`--accept-loss` on a returned primary had no effect](promotion-of-an-unfenced-primary.md)
- [A former primary confirmed a lost commit](resolve-after-a-seeding.md)
- [A restarted seeding kept deleted objects, and dropped the metadata](restarted-seeding.md)
- [A promoted restore had no term and no fence](restored-cluster-without-a-fence.md)
- [Two successors of one primary both served](rival-promotions.md)
- [Limits of standbys and restored copies that stay](standby-limits-that-stay.md)
- [A standby could not follow its primary to new addresses](standby-of-a-moved-primary.md)
- [A standby of a fenced primary reported no lag](standby-of-a-replaced-primary.md)
- [A change of metadata that had been applied was reported as refused](applied-change-was-reported-as-refused.md)
- [Two more applied changes of metadata were reported as refused](applied-change-was-reported-as-denied.md)
- [A standby of version 3 stops at a unique index with a Cherokee condition (open)](primary-upgraded-before-its-standby.md)
- [Commands reported success across an unplanned promotion](commands-across-an-unplanned-promotion.md)
- [Two legal writes stopped a standby for good](merged-writes-stopped-a-standby.md)
- [A restarted follower did not find a standby whose servers were replaced](follower-lost-a-replaced-standby.md)

## Import and export

- [An edited CSV export imported with wrapped values](escaped-cells-in-another-position.md)
- [An import of an export kept later counters](export-without-counters.md)
- [An import kept a group across a deletion, and dropped one between two rows](group-survived-an-imported-deletion.md)
- [An import failed for good on valid rows](import-batch-too-large.md)
- [An import defers the batches that a unique index refuses](import-defers-refused-batches.md)
- [`import` dropped the rows that it had held back](import-dropped-held-rows.md)
- [An import kept R's `1e+05` as a key](import-exponent-form-in-keys.md)
- [A line end in a header name lost half of the name](import-multiline-header.md)
- [`import` reorders rows, so a valid file can violate a unique index](import-order-and-unique-indexes.md)
- [An import advised a `--type` that it then refused](import-refused-its-advised-type.md)
- [A second header with another order was imported as a row](import-second-header.md)
- [Every input is honoured or refused](input-fidelity.md)
- [Three values that still meant something else](values-that-meant-something-else.md)
- [One row that a schema refused ended an import](import-ended-at-a-refused-row.md)
- [The import stored a field `exists` that the manual said deletes](import-stored-the-exists-field.md)
- [Small bugs of imports, revocations and upgrades (open)](open-bugs-of-imports-and-upgrades.md)

## Failure detection and failover

- [Flow control for transfers](catch-up.md)
- [A cancelled transfer kept a current server unready for 30 s](cancelled-transfer.md)
- [A clean restart keeps the vote](clean-restart.md)
- [A clean stop without a live link lost the vote](clean-stop-without-links.md)
- [A healthy shard was reported unavailable during a split](detour-during-ping.md)
- [A failover can wait for a checkpoint](failover-waits-for-a-checkpoint.md)
- [Where the time of a failover goes](failover.md)
- [Short failovers during one long wait added up to an outage](failovers-of-a-wait-add-up.md)
- [One failure detector and one health score](failure-detector.md)
- [A frame on a cancelled dial crashed the client's process](frame-of-a-cancelled-dial.md)
- [A running client was taken for silent, and got five grants a second](live-client-taken-for-silent.md)
- [The first part of a frame was not always reported as progress](lost-progress-report.md)
- [Partial partitions: nested relays](partial-partitions.md)
- [How many replication peers a server has](replication-peers.md)
- [Why a returning zone took the cluster down](returning-servers.md)
- [One slow disk that a quorum needs blocked elections](slow-disk-blocks-elections.md)
- [Elections without a fault](stable-leadership.md)
- [A stale route kept a restarted server from rejoining](stale-route-blocked-rejoining.md)
- [Clients were stranded](stranded-clients.md)
- [A follower whose disk hung counted as working](hung-disk-counts-as-working.md)
- [A server that could not send reported its isolation late](late-report-of-isolation.md)
- [Servers whose hosts take half of their CPU](starvation-by-the-host.md)
- [A starved server kept its sessions while all others were on probation](starved-server-kept-its-sessions.md)
- [A commit of 15 MiB causes elections on slow processors (open)](large-commit-causes-elections.md)
- [A split soon after an isolation fails transactions (open)](split-soon-after-an-isolation.md)

## Damage and lost servers

- [An emptied machine adopted its removed ID](adopted-removed-id.md)
- [A server that kept crashing was not replaced](crashing-server-was-not-replaced.md)
- [One flipped bit at a start discarded all replicas](damage-at-start.md)
- [A shard is not repaired if every replica is damaged (open)](damage-in-every-replica.md)
- [Repairing damaged data](damaged-data.md)
- [A damaged `identity` emptied the only replica](damaged-identity-without-replicas.md)
- [A deferred `cluster forget` let a former replica set lead](deferred-forget-excused-a-witness.md)
- [A delayed copy of `cluster forget` removed a later server of its name](delayed-forget.md)
- [`cluster forget` accepted the only server with a shard's commits](forget-accepted-the-last-copy.md)
- [Agreeing on forgotten servers](forget-agreement.md)
- [`cluster forget` removed a running server after a rolled-back `--advertise`](forget-called-an-obsolete-address.md)
- [`cluster forget` counted a stale replica as the undamaged copy](forget-counted-a-stale-copy-as-intact.md)
- [`cluster forget` counted the losses that it saw](forget-counted-losses-instead-of-survivors.md)
- [`cluster forget` missed a server that ran at a new address](forget-missed-a-new-address.md)
- [`cluster forget` waited five times for an obsolete address](forget-waited-for-an-obsolete-address.md)
- [A former replica set elected a leader again](former-replica-sets.md)
- [One lost shard kept the others down after a power cut](lost-shard-blocked-forget.md)
- [After a power cut, a running majority is not enough](majority-after-a-power-cut.md)
- [An obsolete request to forget a server took effect](obsolete-deferred-forget.md)
- [A start on a nearly full disk sometimes panicked](panic-at-a-start-on-a-full-disk.md)
- [An emptied voter counted as intact after a stale leader had refilled it](refilled-learner.md)
- [The runbook's repair of damaged objects undid a legitimate write](repair-procedure.md)
- [A truncated table ended its server](truncated-table.md)
- [The survivor of two clones was ready before it voted again](surviving-clone-was-ready-too-early.md)
- [A drain and `status` ignored a known stall of a disk](stalled-disk-in-drains-and-elections.md)
- [`forget` raced with a move, and left a shard without a quorum](forget-raced-with-a-move.md)

## Placement, zones and growth

- [Automatic placement](automatic-placement.md)
- [Balancing by load](balancing-by-load.md)
- [Clients stayed with a drained server of the first release](client-of-a-drained-old-server.md)
- [A client found no server while it was cut off from two](client-without-a-server-after-drains.md)
- [What must survive a change of controller](controller-handover.md)
- [A drain on a machine without spare CPU](drain-on-a-starved-machine.md)
- [One failed transaction made healthy moved objects unavailable](forgotten-locations.md)
- [A released server acknowledged groups and dropped them](groups-during-upgrade.md)
- [Undecided votes blocked a shard's restart](large-transfer-metadata.md)
- [A client's location hints](location-hints.md)
- [Movable objects](movable-objects.md)
- [A move put three of five replicas in one zone](move-crowded-one-zone.md)
- [Leaders in a preferred zone](preferred-zones.md)
- [Rebalancing stayed blocked after the faults had ended](rebalancing-blocked-after-faults.md)
- [Rebalancing without hurting the load](rebalancing.md)
- [How many shards a new cluster gets](shard-count.md)
- [Shards and sessions stay on few servers after faults](load-stays-on-few-servers.md)

## Storage and memory

- [The cache's items in segments](cache-arena.md)
- [The cost and the pace of checkpoints](checkpoint-cost.md)
- [File descriptors](file-descriptors.md)
- [A fractional cacheBytes ended a Node.js process](fractional-cache-size.md)
- [Keeping resident memory within `--memory`](memory-limit.md)
- [The memory of concurrent large commits](large-commit-memory.md)
- [The time of a replay, and memory after the cache's rewrite](replay-time.md)
- [Preparing the log's files in advance](spare-log-files.md)
- [Outcome records outlived their retention beside an idle shard](watermark-after-a-checkpoint.md)
- [The write-ahead log](write-ahead-log.md)
- [A write-back cache, or plain Pebble](write-back-cache.md)
- [Calls, readers and a schema's check exceeded `--memory`](memory-outside-the-budgets.md)
- [A replay took up to 20 times `--memory`](replay-exceeded-the-memory-limit.md)
- [Unchosen entries and snapshots had limits that ignored `--memory`](unchosen-entries-and-snapshots-ignored-memory.md)
- [A leader's subscriptions have no bound on memory (open)](subscriptions-of-a-leader-have-no-bound.md)
- [Slow clients blocked the others on the shares of memory](slow-clients-blocked-others.md)

## Upgrades and formats

- [A clean restart during an upgrade loses the vote](clean-restart-during-an-upgrade.md)
- [The cluster version](cluster-version.md)
- [Deleting cluster version 1](deleting-cluster-version-1.md)
- [Generating only the wire code that is used](generated-wire-code.md)
- [The status hid that a rollback was no longer possible](interrupted-version-rise.md)
- [A lost reply left a version that was never stored](version-after-a-lost-reply.md)
- [During an upgrade behind nginx, an update with two full pages never committed](upgrade-failed-conditions-on-full-pages.md)
- [The upgrade ended stored page cursors](upgrade-ended-page-cursors.md)

## Rights and credentials

- [Without TLS, a function's caller depended on the interface](anonymous-caller-over-http.md)
- [More refusals of a call named unreadable keys](call-refusals-named-keys.md)
- [A call's refusal showed objects that its caller may not read](call-revealed-unreadable-objects.md)
- [A call right could store any data](call-right-stored-data.md)
- [A call right could not resolve its idempotency key](caller-could-not-resolve-its-key.md)
- [A continuous backup ignored its renewed certificate](command-ignores-renewed-certificate.md)
- [Credentials and rights](credentials.md)
- [Some denied requests had no audit record](denials-without-audit-records.md)
- [The marker of an erasure could span the records and their copies](erasure-marker-over-records.md)
- [Erasing deleted values](erasure.md)
- [A role's change stopped an EventSource for good](event-source-after-role-change.md)
- [A failed `certs unrevoke` undid a later, confirmed `certs revoke`](failed-unrevoke-undid-later-revoke.md)
- [A server that started first, or resumed, applied outdated rights](first-server-applied-outdated-rights.md)
- [One unusable key blocked the identity provider's key set](identity-provider-keys.md)
- [Resolving an idempotency key was denied during an outage](key-resolution-was-denied.md)
- [A faulty identity provider made servers refuse valid tokens](provider-without-keys.md)
- [Rights on ranges](range-rights.md)
- [A reader could resolve, and so abort, a transaction](reader-could-resolve-transactions.md)
- [A read right could store call results](reader-stored-call-results.md)
- [One reader could take all export slots](reader-takes-all-exports.md)
- [A commit under another client's attempt ID](reused-attempt-ids.md)
- [Two revocations that did not reach every server](revocations-that-a-server-misses.md)
- [Rights and revocations](revocations.md)
- [`certs revoke` was refused while the first server of `--address` was cut off](revoke-behind-cut-off-server.md)
- [Rights were wider than the token's](rights-wider-than-the-token.md)
- [`role delete` failed on every run while the first server of `--address` was cut off](role-change-behind-cut-off-server.md)
- [Company sign-in, token renewal and proxies](sign-in-and-proxies.md)
- [A starting server applied outdated roles](starting-server-applies-outdated-roles.md)
- [Every Update with WithCaller that wrote was refused](update-with-a-caller.md)
- [A waiting call committed 8 s after its credential was revoked](waiting-call-outlived-its-credential.md)
- [A watch hung silently once its client certificate had expired](watch-with-an-expired-certificate.md)
- [Another principal could read a call's result through Resolve](another-principal-resolved-a-result.md)
- [Every page of the board held the administrator's token](board-page-held-the-admin-token.md)
- [A call's refusal showed a value that its caller may not read](call-refusal-showed-a-value.md)
- [Deleted values stayed in the registry of indexes](deleted-values-in-the-registry.md)
- [One expired certificate stopped replacements and drains](expired-certificate-stops-the-controller.md)
- [Pebble's manifests kept erased keys](manifest-kept-erased-keys.md)
- [With only a read right, Python could not call a function](python-reader-could-not-call.md)
- [Two elements of an array met one range right](range-met-by-two-elements.md)
- [Removing an authority ended none of its connections](removed-authority-kept-its-connections.md)
- [After a role's claim was renamed, a user's HTTP calls timed out](renamed-claim-kept-a-session.md)
- [A cut-off server honoured revoked credentials without a time limit](rights-of-a-cut-off-server.md)
- [An HTTP traversal was denied for a key beyond its limit](traversal-denied-beyond-its-limit.md)
- [A traversal was denied for a key that it did not reach](traversal-denied-for-an-unreached-key.md)
- [A certificate in a pipe was read twice](certificate-in-a-pipe-was-read-twice.md)
- [Each Kubernetes node got every server's private key](kubernetes-keys.md)
- [A restarted server called an unrevoked name revoked](missed-unrevoke.md)
- [A function with its caller's rights fetched data before it checked them](function-used-forbidden-data.md)
- [Size limits counted objects that the client may not read](limits-counted-forbidden-objects.md)

## JSON values

- [`ModifyJSON` gave an array element's unknown members to another element](contradicted-merge-key.md)
- [Keeping what a JSON modification does not change](json-modification.md)
- [JSON Patch](json-patch.md)
- [`ModifyJSON` dropped the unknown members of an object that moved to another array](modify-json-move-to-another-path.md)
- [`ModifyJSON` erased the unknown members of an `omitzero` struct](modify-json-omitzero-struct.md)
- [`ModifyJSON` shifted unknown members when elements moved and were renumbered](modify-json-renumbered-elements.md)
- [Deeply nested JSON under an index never committed](nested-json-under-an-index.md)
- [Schemas](schemas.md)
- [ModifyJSON keeps unknown members in the value](unknown-fields.md)
- [ModifyJSON discarded the writes of its function](writes-inside-modify-json.md)
- [ModifyJSON ignored an assignment, and copied a part of a value](modify-json-unread-values.md)
- [The rename recipe ignored indexes and range rights](rename-recipe-ignored-indexes.md)
- [JSON Patch misread strings with U+FFFD and an escape](replacement-character-in-json-patch.md)
- [Schemas misjudged values in five ways](schemas-misjudged-values.md)

## TypeScript client

- [TypeScript's `add` ignored a misnamed bound](typescript-add-ignores-unknown-bound.md)
- [An `addRef` during a read that waits for a `nest` makes a later put fail](typescript-add-ref-during-waiting-read.md)
- [The result of an assignment replaced a JSON document](typescript-assignment-result.md)
- [Chromium delayed new sockets beyond the handshake timeout](typescript-browser-throttling.md)
- [Chromium could not open a session with a server in TLS mode](typescript-browser-tls.md)
- [Concurrent reads of absent keys took quadratic time in TypeScript](typescript-concurrent-absent-reads.md)
- [A concurrent `modifyJson` erased the write of a `nest`](typescript-concurrent-nest.md)
- [5,000 concurrent reads of one TypeScript transaction failed as `overloaded`](typescript-concurrent-reads.md)
- [TypeScript's calls about consumers failed during a change of leader](typescript-consumer-calls-in-a-failover.md)
- [The TypeScript client's data path](typescript-data-path.md)
- [A slow page stopped TypeScript's `follow`](typescript-feed-page-outlasts-the-timeout.md)
- [TypeScript's `createIndex` never returned after an outage](typescript-index-poll-hangs.md)
- [TypeScript counted a long poll as an outage](typescript-long-poll-counts-as-outage.md)
- [While a TypeScript nest is open, its parent cannot be used](typescript-nest-has-one-rule.md)
- [A read and a put erased the write of a queued `nest`](typescript-queued-nest.md)
- [Concurrency inside one transaction function](typescript-scopes.md)
- [In a browser, a read and a put erased the write of a slow inner `nest`](typescript-slow-inner-nest.md)
- [One error of the token function ended a TypeScript watch](typescript-token-error-ends-watch.md)
- [Calls on a lost shard starve a TypeScript watch of other shards](typescript-watch-beside-a-lost-shard.md)
- [`callJson` threw "not committed" after a commit](call-json-threw-after-a-commit.md)
- [A timer of a failed TypeScript nest could write](timer-of-a-failed-nest.md)
- [A promise of Bluebird passed the check of a result](bluebird-promise-passed-the-result-check.md)
- [TypeScript's detours alternated between two faulty servers](typescript-detour-to-a-faulty-server.md)

## Operation and interfaces

- [`--advertise` without a port was accepted](advertised-address-without-port.md)
- [The board could drag another load than the pressed one](board-drags-another-load.md)
- [Creating a cluster that survives an interrupted `init`](cluster-creation.md)
- [Cluster identity, addresses and init](cluster-identity.md)
- [Costs that grew with the whole cluster](cluster-size.md)
- [Accepted content broke other clients' reads](content-that-breaks-readers.md)
- [A delayed copy of `role set` undid a later deletion](delayed-operator-commands.md)
- [The dispatch board under faults](dispatch-board.md)
- [A function's long error exceeded gRPC's trailers](grpc-error-exceeds-trailers.md)
- [A storm of TLS handshakes sustained itself](handshake-storm.md)
- [`/healthz` ignored the shards that a server was leaving](health-check-ignored-departing-replicas.md)
- [Four small wrong answers of the HTTP API](http-api-small-errors.md)
- [A revoked token finished an open HTTP request](late-request-body.md)
- [Metadata as system objects](metadata-as-system-objects.md)
- [The operator's checks ignored gaps of the change log](operator-checks-ignored-change-log.md)
- [What status and the import tell an operator](operator-screens.md)
- [A server at its connection limit counted as down](operators-were-told-the-wrong-state.md)
- [A helper that polls, and stalls of spinning threads](polling-helper.md)
- [The public API and the TypeScript client](public-api.md)
- [A repeated flag stopped the upgraded server](repeated-server-flag.md)
- [Addresses and names of servers](server-addresses-and-names.md)
- [The server process](server-process.md)
- [Clients in a split cluster](split-clusters.md)
- [What status and the health checks promise](status-and-health.md)
- [`status` called servers at new addresses unreachable](status-missed-a-new-address.md)
- [`verify` did not reconnect](verify-did-not-reconnect.md)
- [`verify` failed on references to large objects](verify-large-referents.md)
- [`verify` took quadratic time for an object's dangling references](verify-many-dangling-references.md)
- [`verify` passed on a destroyed table](verify-through-block-cache.md)
- [A full log on a slow disk](waits-for-slow-disks.md)
- [Behind HAProxy, one commit applied twice](haproxy-made-clients-repeat-commits.md)
- [HAProxy's relay stalled writes at the connection limit](haproxy-relay-stalled-writes.md)
- [A reload crashed HAProxy, and refused a few commits](haproxy-reload-refused-commits.md)
- [nginx refused everything for 10 s](nginx-banned-all-servers.md)
- [Printed commands named no cluster](printed-commands-named-no-cluster.md)
- [Python reported an `async def` as done](python-deferred-functions.md)
- [Python raised errors that no state causes](python-error-from-inconsistent-reads.md)
- [Forked Python workers took each other's responses](python-fork.md)
- [A Python worker lost its lease with two of five servers paused](python-lease-lapsed-with-two-paused-servers.md)
- [Python's query stopped at 1,000 results](python-query-stopped-at-a-page.md)
- [Python swallowed a signal handler's exception](python-swallowed-a-signal.md)
- [A Python update failed with two of five servers paused](python-two-paused-servers.md)
- [Python validated a query with arguments that had changed since](python-validated-a-changed-query.md)
- [A Python watch ended with its token](python-watch-ended-with-its-token.md)
- [A Python watch ended with two of five servers paused](python-watch-failed-with-two-paused-servers.md)
- [After a failed reload, HAProxy refused every write](haproxy-failed-reload-refused-writes.md)
- [The check of a function's result ran application code](result-check-ran-getters.md)
- [The board misled its user in an outage](board-in-an-outage.md)
- [`status` misjudged splits, lost disks and recoveries](status-misjudged-outages.md)
- [Python called a resolved outcome unknown](python-called-a-resolved-outcome-unknown.md)
- [Python repeated a request of over 32 MiB](python-repeated-an-oversized-request.md)
- [A gRPC client with its default limit cannot read a large result (open)](grpc-default-message-limit.md)
- [An interrupted demo waited minutes for its dead servers](interrupted-demo-waited-for-dead-servers.md)
- [A Python view of several busy queries starves (open)](python-view-starves.md)

## Tests and CI

- [Fault tests that changed since 141b739](changed-fault-tests.md)
- [Chaos runs, and the bugs that they found](chaos-runs.md)
- [A CI of minutes](fast-ci.md)
- [Flaky tests and their causes](flaky-tests.md)
- [The generator no longer found the restored absence version](generator-lost-a-planted-bug.md)
- [The history checker](history-checker.md)
- [The simulator's index audit replayed an aborted vote](index-audit-replayed-aborted-votes.md)
- [One generator and a sequential model for the simulator](mixed-generator.md)
- [The weaker fault tests, revisited](restored-fault-tests.md)
- [The simulator](simulator.md)
- [End-to-end tests killed a function deployment on saturated cores](test-deployment-timed-out-on-saturated-cores.md)
- [Independent test of the parallel backup and the partitioned feed](test-of-backup-and-feed.md)
- [A slow transaction allocated more than a fast one](timers-allocate-during-slow-transactions.md)
- [A violated invariant that was the benchmark's own](transfer-to-the-same-truck.md)
- [Assertions on wall-clock latency](wall-clock-assertions.md)
- [The tests that 65449ab eased, deleted or never ran](eased-tests-of-the-release.md)
- [Independent tests of 68fca399, and of the fixes of hangs and memory](independent-tests-of-hangs-and-memory.md)
- [Two kinds of failed seeds (open)](failed-seeds.md)
