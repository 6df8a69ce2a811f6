# Every bug since 65449ab

This lists each bug that was known at the release 65449ab, or found since, including those that a fix caused. A model that wrote none of the fixes took each verdict from the bug's journal file,
and from whether its test is still expected to fail. The [last check](last-check.md) ran the reproductions again, and the model that directed the fixes added the verdicts after 4cedb934. Bugs with one cause or one fix may share a row, and the open part of a fixed bug has its own.

| harm | fixed | tried and failed, or no fix possible | not reached | all |
|---|--:|--:|--:|--:|
| [Lost or doubled data](#lost-or-doubled-data) | 33 | 11 | 2 | 46 |
| [Wrong answers](#wrong-answers) | 30 | 12 | 0 | 42 |
| [Leaks and rights](#leaks-and-rights) | 20 | 4 | 0 | 24 |
| [Outages and hangs](#outages-and-hangs) | 51 | 7 | 33 | 91 |
| [Memory](#memory) | 4 | 4 | 3 | 11 |
| [Needless refusals and overload](#needless-refusals-and-overload) | 20 | 11 | 12 | 43 |
| [Slowness](#slowness) | 11 | 3 | 22 | 36 |
| [Operation and status](#operation-and-status) | 25 | 2 | 9 | 36 |
| **All** | **194** | **54** | **81** | **329** |

- **Tried and failed:** an attempt after 65449ab is recorded. It was undone, or the bug remains in a milder form.
- **No fix possible:** the file argues that two situations which need different results cannot be told apart, or that a released program has the bug.
- **Not reached:** no fix was built. Options that were only considered, and fixes that need a new feature, count here. An asterisk marks an attempt that failed before 65449ab.

## Lost or doubled data

| bug | verdict |
|---|---|
| Forked Python workers took each other's responses, so updates returned without a commit. | [fixed](python-fork.md) |
| Python and TypeScript reported a function as done that had only deferred its work. | [fixed](python-deferred-functions.md) |
| The check for deferred work ran getters, and then missed the promises of zone.js. | [fixed](result-check-ran-getters.md) |
| That check also missed Bluebird's promises, whose writes were dropped. | [fixed](bluebird-promise-passed-the-result-check.md) |
| Behind HAProxy, a commit applied twice when its server died. | [fixed](haproxy-made-clients-repeat-commits.md) |
| During an upgrade, an old server misread a new index, whose expiry deleted objects on hold. | [fixed](index-created-during-an-upgrade.md) |
| Indexes of b69ded6 stayed wrong: duplicates, misread conditions, and an expiry that deleted too much. | [fixed](migration-of-defective-indexes.md) |
| The runbook's repair corrupted objects, or restored outdated values. | [fixed](repair-imported-previous-values.md) |
| That repair silently left expired objects deleted. | [fixed](repair-skipped-expired-objects.md) |
| A command that a drill printed reset the production consumer. | [fixed](printed-commands-named-no-cluster.md) |
| The recipe for skipping a batch dropped other partitions' backlog. | [fixed](skipping-a-batch-dropped-a-backlog.md) |
| A damaged full backup passed the check, and the intact one was then deleted. | [fixed](expiry-trusted-a-damaged-full-backup.md) |
| A consumer acknowledged a transaction that it had appended to a torn line. | [fixed](consumer-file-torn-line.md) |
| The Kafka example reordered changes after a refusal. | [fixed](kafka-example-reordered.md) |
| A plain promotion finished an abandoned `--accept-loss`, and lost every commit since. | [fixed](abandoned-accept-loss.md) |
| A restarted seeding kept deleted objects, and dropped roles and revocations. | [fixed](restarted-seeding.md) |
| A follower of 65449ab skipped the new redo log, so a switch lost objects. | [fixed](earlier-follower-skipped-segments.md) |
| A promoted restore did not fence its source, and clients preferred it to its successor. | [fixed](restored-cluster-without-a-fence.md) |
| An earlier lost site was never fenced. | [fixed](standby.md#four-faults-that-were-known-from-the-code) |
| A standby with an outdated term could not fence, and reported that it had. | [fixed](standby.md#four-faults-that-were-known-from-the-code) |
| A stalled promotion undid later metadata, or opened beside a serving primary. | [fixed](standby.md#four-faults-that-were-known-from-the-code) |
| A paused sweep of expired objects deleted in a new standby. | [fixed](standby.md#four-faults-that-were-known-from-the-code) |
| Two successors of a running primary both served. | [fixed](rival-promotions.md) |
| `--accept-loss` on a returned primary had no effect, so its later commits were lost. | [fixed](promotion-of-an-unfenced-primary.md) |
| Consumers heard of no loss after a fenced cluster's promotion, or an interrupted switch. | [fixed](promotion-of-a-fenced-cluster.md) |
| A restore or promotion dropped an index's replacement, so the former expiry deleted on. | [fixed](unfinished-replacement-was-dropped.md) |
| A killed restore made a later one write nothing, and report success. | [fixed](finished-restore-left-its-state.md) |
| `import` and `schema set` reported success across an unplanned promotion. | [fixed](commands-across-an-unplanned-promotion.md) |
| An import stored a row that the manual called a deletion. | [fixed](import-stored-the-exists-field.md) |
| `ModifyJSON` ignored an assigned zero, or dropped the unread part of a copied value. | [fixed](modify-json-unread-values.md) |
| A continuous backup does not notice a damaged file of changes. | [fixed](damaged-file-of-changes.md) |
| A backup that was stopped during that repair reported success. | [fixed](damaged-file-of-changes.md#an-interrupted-repair) |
| An import reported success after an abandoned promotion and a switch. | [fixed](commands-across-an-unplanned-promotion.md) |
| A browser or curl repeats a commit without a key when its own connection closes. | [tried and failed](haproxy-made-clients-repeat-commits.md) |
| A client writes to a new cluster that is not restored yet. | [tried and failed](backup-and-deployment-limits.md) |
| A load balancer that lists a drill's copy sends writes to it. | [tried and failed](standby-limits-that-stay.md) |
| In TypeScript, a promise behind a getter of a result is not found, so its writes can be dropped. | [tried and failed](result-check-ran-getters.md) |
| A partly read value loses its unread part in a move to another object. | [no fix possible](modify-json-unread-values.md#a-move-to-another-object-or-before-putjson-open) |
| Two promoted copies of a lost primary both serve. | [no fix possible](standby-limits-that-stay.md) |
| An unplanned promotion loses its lag, and the former primary commits until it is fenced. | [no fix possible](standby-limits-that-stay.md) |
| Beyond the fault bound, a former replica set can elect a leader. | [no fix possible](former-replica-sets.md) |
| Released programs of b69ded6 drop annotations during the upgrade, and ignore terms. | [no fix possible](admitted-limits-that-stay.md) |
| The backup command of b69ded6 omits roles and schemas after the upgrade. | [no fix possible](backup-and-deployment-limits.md) |
| A drill's copy that is promoted while production is unreachable fences it later. | [no fix possible](restored-cluster-without-a-fence.md) |
| It still does not if the file is encrypted, or precedes the last full backup. | [not reached](damaged-file-of-changes.md) |
| In the simulator, changes once expired below the feed's maximum size. | [not reached](failed-seeds.md#changes-expired-below-the-maximum-size) |

## Wrong answers

| bug | verdict |
|---|---|
| Over HTTP and in Python, a stale read of a full page committed. | [fixed](condition-missed-the-end-of-a-page.md) |
| Python validated a query with arguments that had changed since. | [fixed](python-validated-a-changed-query.md) |
| A missing bound of a query was taken for null. | [fixed](null-query-bound.md) |
| Python's `query` stopped at 1,000 results. | [fixed](python-query-stopped-at-a-page.md) |
| Python raised errors and denials that no state causes. | [fixed](python-error-from-inconsistent-reads.md) |
| Python swallowed a signal handler's exception. | [fixed](python-swallowed-a-signal.md) |
| Python called a resolved outcome unknown. | [fixed](python-called-a-resolved-outcome-unknown.md) |
| `callJson` threw "not committed" after a commit, and `call` replaced lone surrogates. | [fixed](call-json-threw-after-a-commit.md) |
| In Node.js, a timer of a failed `nest` wrote through the outer transaction. | [fixed](timer-of-a-failed-nest.md) |
| Cursors and versions fell after a switch. | [fixed](numbers-across-promotions.md) |
| After a switch, outdated requests about schemas and indexes applied, and invalid updates passed a schema. | [fixed](numbers-across-promotions.md) |
| A former primary confirmed a lost commit. | [fixed](resolve-after-a-seeding.md) |
| An applied change of metadata was reported as refused. | [fixed](applied-change-was-reported-as-refused.md) |
| Two more such changes were reported as denied or fenced. | [fixed](applied-change-was-reported-as-denied.md) |
| Schemas misjudged formats, limits from 2^63, recursive `if` and the dialect `meta/core`. | [fixed](schemas-misjudged-values.md) |
| JSON Patch misread strings with U+FFFD. | [fixed](replacement-character-in-json-patch.md) |
| `:nocase` did not fold Cherokee. | [fixed](migration-of-defective-indexes.md) |
| A condition that orders other letters depended on the case of Cherokee. | [fixed](condition-that-orders-cherokee.md) |
| A query after an unfit write failed as too large. | [fixed](query-after-an-unfit-write.md) |
| The recipe for a rename made live sums fall to 0. | [fixed](rename-recipe-ignored-indexes.md) |
| A traversal was denied for a key that it did not reach. | [fixed](traversal-denied-for-an-unreached-key.md) |
| An HTTP traversal was denied for a key beyond its limit. | [fixed](traversal-denied-beyond-its-limit.md) |
| An unreleased resumption of watches could show half of a transaction, or miss changes. | [fixed](watches-at-a-new-leader.md#a-wrong-frame-on-the-way) |
| The sequencer kept keys in a released buffer. | [fixed](call-batches-kept-too-much.md) |
| Python missed a signal handler that had uninstalled itself. | [fixed](python-swallowed-a-signal.md) |
| A fix made Python pass on an exception from inconsistent reads. It is undone. | [fixed](python-swallowed-a-signal.md) |
| A worker that is still downloading 7.5 s after a failover loses its lease. | [fixed](slow-download-outlasts-the-lease.md#after-a-failover) |
| The upgrade ended the stored page cursors of rebuilt indexes. | [fixed](upgrade-ended-page-cursors.md) |
| Different lone surrogates compare equal under a schema. | [fixed](schemas-misjudged-values.md) |
| The list called an index suspended 0.1 s before it was. | [fixed](suspension-is-listed-early.md) |
| A function's package-level counter or constant seed repeats its IDs. | [tried and failed](package-level-counters.md) |
| `ModifyJSON` keeps an unknown name when its nonzero value is assigned. | [tried and failed](modify-json-unread-values.md) |
| Python misses a signal handler that overwrites its frame argument. | [tried and failed](python-swallowed-a-signal.md) |
| Over HTTP and gRPC, a slow download of a batch outlasts its lease. | [tried and failed](slow-download-outlasts-the-lease.md#over-http-and-grpc-open) |
| An unwritten object has its lower version again after a switch back. | [tried and failed](numbers-across-promotions.md#what-remains) |
| Until its replacement is built, a `:nocase` index can order Cherokee values wrongly. | [tried and failed](migration-of-defective-indexes.md) |
| `ModifyJSON` stores `false` or `0` over absent and null members. | [no fix possible](modify-json-unread-values.md) |
| A browser's timer, or an event listener, of a failed `nest` can write. | [no fix possible](timer-of-a-failed-nest.md) |
| A paused worker of a consumer acts after it has lost its lease. | [no fix possible](weakened-promises.md#the-limits) |
| A majority that is cut off runs a replaced function, and honours revoked credentials. | [no fix possible](rights-of-a-cut-off-server.md) |
| It still ends those of a `:nocase` index at a position whose order the rebuild may change. | [no fix possible](upgrade-ended-page-cursors.md) |
| After a promotion with a slow clock, new cursors may sort before lost ones. | [no fix possible](numbers-across-promotions.md#what-remains) |

## Leaks and rights

| bug | verdict |
|---|---|
| A call's refusal showed a value that its caller may not read. | [fixed](call-refusal-showed-a-value.md) |
| Two elements of an array together met one range right. | [fixed](range-met-by-two-elements.md) |
| Another principal could read a call's result. | [fixed](another-principal-resolved-a-result.md) |
| Removing an authority ended none of its connections. | [fixed](removed-authority-kept-its-connections.md) |
| A cut-off server honoured revoked credentials without a time limit. | [fixed](rights-of-a-cut-off-server.md) |
| A restore brought back withdrawn rights. | [fixed](restore-brought-back-withdrawn-rights.md) |
| Every page of the board held the administrator's token. | [fixed](board-page-held-the-admin-token.md) |
| A backup ignored a profile's endpoint, and went to Amazon. | [fixed](profile-endpoint-was-ignored.md) |
| Under Object Lock, expired changes were never deleted. | [fixed](object-lock-kept-every-change.md) |
| Deleted values stayed in the registry of indexes. | [fixed](deleted-values-in-the-registry.md) |
| Pebble's manifests kept erased keys. | [fixed](manifest-kept-erased-keys.md) |
| Each Kubernetes node got every server's private key. | [fixed](kubernetes-keys.md) |
| A function with its caller's rights could scan a forbidden prefix. | [fixed](function-used-forbidden-data.md) |
| Its errors revealed forbidden indexes and values. | [fixed](function-used-forbidden-data.md) |
| The limits of a live traversal revealed the size of forbidden members. | [fixed](limits-counted-forbidden-objects.md) |
| They also counted hidden objects. | [fixed](limits-counted-forbidden-objects.md) |
| They also counted former members. | [fixed](limits-counted-forbidden-objects.md#former-members) |
| The referents of a read revealed a forbidden object's size. | [fixed](limits-counted-forbidden-objects.md#referents) |
| A denied traversal revealed a forbidden object's existence and group. | [fixed](limits-counted-forbidden-objects.md#the-items-of-a-denied-traversal) |
| Versions on Google Cloud Storage were not listed. The fix is tested only on a mock. | [fixed](object-lock-kept-every-change.md#google-cloud-storage) |
| A revoked administrator can promote a fenced cluster. | [tried and failed](standby-limits-that-stay.md) |
| A range right leaks by timing that a key is being written. | [no fix possible](four-limits-of-rights-and-content.md) |
| A flood of connections can delay new ones. | [no fix possible](admitted-limits-that-stay.md) |
| On Google Cloud Storage, soft delete keeps values beyond `--keep`. | [no fix possible](object-lock-kept-every-change.md) |

## Outages and hangs

| bug | verdict |
|---|---|
| A lost shard blocked hot objects on healthy shards, and locked ones did not fail fast. | [fixed](lost-shard-blocks-hot-objects.md) |
| A lost shard slowed all transactions of a client whose commits met it. | [fixed](lost-shard-blocks-hot-objects.md#a-refusal-turned-off-direct-routing) |
| A wide attempt kept its locks although its coordinator lived. | [fixed](commit-on-thousands-of-shards.md#a-live-coordinator-releases-the-locks-again) |
| A read with a stale hint failed with the hinted shard. | [fixed](read-with-a-stale-hint-fails.md) |
| Without the metadata's shard, change logs filled healthy disks. | [fixed](change-logs-filled-healthy-disks.md) |
| A failover could wait for a copy of the shard. | [fixed](failover-waits-for-a-checkpoint.md) |
| A server whose disk hung counted as working, and was not replaced. | [fixed](hung-disk-counts-as-working.md) |
| One expired certificate stopped replacements and drains. | [fixed](expired-certificate-stops-the-controller.md) |
| The survivor of two clones was ready before it voted. | [fixed](surviving-clone-was-ready-too-early.md) |
| A cancelled transfer kept a server unready for 30 s. | [fixed](cancelled-transfer.md) |
| A server that could not send reported its isolation late. | [fixed](late-report-of-isolation.md) |
| One server's death under 20,000 watchers failed writes. | [fixed](dial-storm-after-a-server-dies.md) |
| Resubscriptions caused endless elections, and a restart froze watchers for 10 s. | [fixed](watches-at-a-new-leader.md) |
| Closed clients and undecided commits stalled a server with many watches. | [fixed](watches-do-quadratic-work.md) |
| Each departure of a watcher visited all watched keys of its shard. | [fixed](warm-up-refusals.md) |
| A wrongly guessed shard without a leader stalled watches. | [fixed](opening-a-watch-of-a-group.md) |
| A watch on a slow link never got another frame. | [fixed](watch-on-a-slow-link-gets-no-frame.md) |
| A watch of 10,000 prefixes took 90 s to open, or failed. | [fixed](watch-scanned-prefixes-in-sequence.md) |
| A watch grew past its limit, and a later restart ended it. | [fixed](watch-grew-past-its-limit.md) |
| Live queries hung after their index was replaced. | [fixed](migration-of-defective-indexes.md) |
| A live query was refused by its index's former definition. | [fixed](live-query-refused-by-a-former-definition.md) |
| `Wait` slept for a minute after its index was replaced. | [fixed](wait-missed-a-replaced-index.md) |
| Dropping one expiring index stopped all expiry. | [fixed](dropped-index-stopped-all-expiry.md) |
| The index builder had a livelock under a small limit on requests. | [fixed](targets.md#simulation) |
| An update of a hot object starved behind blind writes, or never got its `ErrBound`. | [fixed](updates-of-hot-objects-starve.md) |
| An update that read a hot object never got its unique violation. | [fixed](unique-index-over-duplicates.md) |
| A user with a range right starved on a busy object. | [fixed](range-rights-starve-on-busy-objects.md) |
| One pause locked a client out of a hot object. | [fixed](paused-client-lost-its-turns.md) |
| Idle long polls starved a consumer's partitions. | [fixed](idle-polls-starved-partitions.md) |
| After a claim was renamed, a user's HTTP calls timed out. | [fixed](renamed-claim-kept-a-session.md) |
| nginx banned all servers for 10 s. | [fixed](nginx-banned-all-servers.md) |
| The fix for doubled commits crashed HAProxy in a reload. | [fixed](haproxy-reload-refused-commits.md) |
| After a failed reload, HAProxy refused every write. | [fixed](haproxy-failed-reload-refused-writes.md) |
| HAProxy stalled writes at the connection limit. | [fixed](haproxy-relay-stalled-writes.md) |
| A Python update failed with two servers paused. | [fixed](python-two-paused-servers.md) |
| A Python watch failed with two servers paused. | [fixed](python-watch-failed-with-two-paused-servers.md) |
| A Python worker lost its lease with two servers paused. | [fixed](python-lease-lapsed-with-two-paused-servers.md) |
| A Python watch ended with its token. | [fixed](python-watch-ended-with-its-token.md) |
| A Python consumer stopped at one large transaction. | [fixed](python-consumer-stopped-at-a-large-transaction.md) |
| A primary stayed paused for 122 s after its standby had failed. | [fixed](pause-outlasted-the-standby.md) |
| A standby could not follow its primary to new addresses. | [fixed](standby-of-a-moved-primary.md) |
| A follower did not find a standby whose servers were replaced. | [fixed](follower-lost-a-replaced-standby.md) |
| One transaction of adds stopped a standby. | [fixed](adds-to-large-objects.md) |
| Two legal writes stopped a standby for good. | [fixed](merged-writes-stopped-a-standby.md) |
| A second run's coordinator could end the retention of a wide attempt's record. | [fixed](second-run-ended-a-retention.md) |
| With two faulty servers, TypeScript's detours alternated between them, and transactions failed. | [fixed](typescript-detour-to-a-faulty-server.md) |
| `cluster forget` raced with a move, and left a shard without a quorum. | [fixed](forget-raced-with-a-move.md) |
| A call failed at the start of a split, although one part had its majorities. | [fixed](call-failed-at-the-start-of-a-split.md) |
| A drain sent replicas to a stalled disk, and hung. | [fixed](stalled-disk-in-drains-and-elections.md) |
| A fix let a function with large counts escape its time limit. | [fixed](paused-call-is-too-large.md) |
| The refusal of a write with too many index entries came after its client had given up. | [fixed](write-of-many-entries-never-commits.md) |
| On saturated servers, a view fails as unavailable after 8 to 11 s instead of 4. It was up to 39. | [tried and failed](view-outlasts-the-outage-limit.md) |
| A view of 100,000 objects fails on starved cores. | [tried and failed](large-view-on-starved-cores.md) |
| A write of very many index entries causes the elections that abort it. | [tried and failed](write-of-many-entries-never-commits.md) |
| An attempt keeps its locks after the loss of a shard and its coordinator. | [no fix possible](locks-of-pending-attempts.md) |
| After a power cut, a shard waits for all five servers. | [no fix possible](majority-after-a-power-cut.md) |
| `cluster forget` stays deferred beyond the fault bound. | [no fix possible](lost-shard-blocked-forget.md) |
| A condition on a full page of a scan fails between an old and a new server. Most queries are fixed. | [no fix possible](upgrade-failed-conditions-on-full-pages.md) |
| A pending batch locks shards that share no transaction with the lost one. | [not reached](pending-batch-locks-other-shards.md)\* |
| Transactions that were queued behind a pending attempt keep their locks. | [not reached](locks-behind-a-pending-attempt.md)\* |
| Without its coordinator, a wide attempt stays locked although a healthy shard could abort it. | [not reached](weakened-promises.md) |
| A split within 10 s of an isolation fails transactions. | [not reached](split-soon-after-an-isolation.md) |
| In the simulator, an update that queries under a lock keeps losing to others' locks. | [not reached](failed-seeds.md) |
| A silent leader extends the wait of 4 s by 2 s, and scans, queries and commits do not limit such waits. | [not reached](weakened-promises.md) |
| A shard whose quorum needs an emptied server waits for the copy of its change log. | [not reached](weakened-promises.md#the-limits) |
| One shard without a quorum stalls the whole feed, the backup and the standby. | [not reached](change-feed.md) |
| A shard is not repaired if every replica is damaged. | [not reached](damage-in-every-replica.md)\* |
| A shard is unavailable if every replica has lost a delta's base. | [not reached](deltas.md) |
| A quorum that needs a slow disk waits 40 s for a copy. | [not reached](slow-disk-blocks-elections.md) |
| A standby that is upgraded last stops at a unique index that depends on Cherokee. | [not reached](primary-upgraded-before-its-standby.md) |
| Reconnections of thousands of TLS clients stop commits for 10 to 15 s. | [not reached](handshake-storm.md)\* |
| Clients of a server that is often late keep dialing others. | [not reached](handshake-storm.md)\* |
| Chromium delays a new connection after an outage, so one more call fails. | [not reached](typescript-browser-throttling.md)\* |
| Two silent servers use up a short Python timeout. | [not reached](python-two-paused-servers.md) |
| A Python view of 20 busy sums starves. | [not reached](python-view-starves.md) |
| After a crash under load, the replay takes 11 s or more. | [not reached](replay-time.md) |
| Five servers with 16,384 shards take 31 to 58 s to start. | [not reached](shard-count.md)\* |
| While 45 servers join on three cores, most shards are unavailable at times. | [not reached](starved-servers.md) |
| A commit on thousands of shards is retried for seconds during handovers. | [not reached](commit-on-thousands-of-shards.md) |
| A request that names more bytes than a leader reads in 2 s is retried until its deadline. | [not reached](validation-pins-contents.md) |
| A live traversal stalls while it keeps gaining objects that are edited at once. | [not reached](live-queries.md) |
| A large, changing live query never loads below 17 kB/s. | [not reached](live-query-restarts-on-slow-link.md) |
| Below 0.5 Mbit/s with TLS, a Go client takes its server for dead. | [not reached](slow-client-links.md) |
| A backup's write to a dead network mount cannot be cancelled. | [not reached](stalled-archive-upload.md) |
| An interrupted switch leaves writes paused until it is repeated, and an interrupted seeding starts again. | [not reached](standby.md) |
| On 120 machines, an earlier build once stalled for 11.7 s. | [not reached](unexplained-stall.md) |
| Seen once on starved machines: failed large updates in an upgrade, and one failed call in a network fault. | [not reached](independent-test-of-queues-and-budgets.md) |
| Seen once: links were reset under a transaction of 48 MiB and eight consumers. | [not reached](test-of-backup-and-feed.md) |
| Seen once: all five servers exited during an import, perhaps with a full disk. | [not reached](partitioning-by-field.md) |
| Seen once: calls waited 11 s beside a server with an empty disk. | [not reached](independent-check.md) |
| Seen once: a probe ended with a plain timeout, and three writes failed during drains. | [not reached](independent-test-of-watches-and-lists.md) |

## Memory

| bug | verdict |
|---|---|
| A replay took up to 20 times `--memory`. | [fixed](replay-exceeded-the-memory-limit.md) |
| Waiting calls, slow readers, HTTP scans and a schema's check exceeded `--memory`. | [fixed](memory-outside-the-budgets.md) |
| The limit of unchosen entries ignored `--memory`. | [fixed](unchosen-entries-and-snapshots-ignored-memory.md) |
| A batch of calls could be 15 times its limit. | [fixed](call-batches-kept-too-much.md) |
| Concurrent large commits still reach 1.3 times a small `--memory`, or 1.6 times over HTTP. | [tried and failed](large-commit-memory.md) |
| A starting backup can exceed a small `--memory`. | [tried and failed](starting-backup-exceeds-a-small-memory-limit.md) |
| Each slow reader can hold one result, whatever their number. | [tried and failed](slow-clients-blocked-others.md#still-open) |
| Slow HTTP callers can exceed a small `--memory`. | [tried and failed](slow-clients-blocked-others.md#still-open) |
| Several kinds of large load together reach 1.6 times 256 MiB. | [not reached](independent-tests-of-hangs-and-memory.md#the-fixes) |
| A leader's subscriptions have no bound. | [not reached](subscriptions-of-a-leader-have-no-bound.md) |
| With 256 MiB, 5,000 HTTP connections commit a seventh of their rate or less. | [not reached](scheduler.md) |

## Needless refusals and overload

| bug | verdict |
|---|---|
| One slow server got 91% of a client's transactions on healthy shards refused. | [fixed](slow-server-limits-all-transactions.md) |
| One client's large calls got every other client refused. | [fixed](calls-filled-the-request-budget.md) |
| Large commits for a lost shard got healthy shards refused. | [fixed](parked-commits-fill-the-byte-budget.md) |
| One client could use all lock requests or resolves of a server. | [fixed](client-shares-of-locks-and-resolves.md) |
| Servers with spare capacity refused calls, and large calls were refused late. | [fixed](call-admission.md) |
| One function's large writes got another's calls refused. | [fixed](call-admission.md#a-queue-for-each-function) |
| Queued calls failed long before their timeout, some as too large. | [fixed](queued-calls-fail-early.md) |
| An overload of a slow function was never refused, and nothing committed. | [fixed](slow-function-is-never-refused.md) |
| Waits that one commit woke failed as overloaded. | [fixed](woken-waits-failed-as-overloaded.md) |
| Five TypeScript transactions with many concurrent reads failed as overloaded. | [fixed](typescript-concurrent-reads.md) |
| An oversized commit starved behind occasional ones. | [fixed](independent-test-of-queues-and-budgets.md#the-find-an-oversized-commit-starved) |
| One server's refusal stopped a whole client for a second. | [fixed](conflicts-as-congestion.md#one-servers-refusal-stopped-a-whole-client) |
| A fix made idle distant servers refuse views, and failed a burst after a saturation. | [fixed](view-outlasts-the-outage-limit.md#two-regressions) |
| The new shares of memory let slow clients block others. | [fixed](slow-clients-blocked-others.md) |
| With only a read right, Python could not call a function. | [fixed](python-reader-could-not-call.md) |
| Python repeated a request of over 32 MiB. | [fixed](python-repeated-an-oversized-request.md) |
| After a saturation, a stall and a lost shard, a client refuses healthy updates. | [fixed](view-outlasts-the-outage-limit.md) |
| A long upload could not wait for memory. | [fixed](slow-clients-blocked-others.md#long-uploads) |
| One reader could fill the table of consumers. | [fixed](one-reader-filled-the-consumer-table.md) |
| A call on a paused server failed as too large. | [fixed](paused-call-is-too-large.md) |
| An overload keeps under 85% of the capacity, and its first refusals take a second or more. | [tried and failed](slow-first-refusals.md) |
| Hundreds of small clients get some refusals only late. | [tried and failed](slow-first-refusals.md#open) |
| A hot object's queue mistakes a slow spell for an overload. It is four times rarer. | [tried and failed](hot-queue-mistakes-a-slow-spell.md) |
| Updates of several hot objects are refused far below the limit. | [tried and failed](several-hot-objects.md) |
| On 120 machines, plain code misses 0.04 to 2.2% on hot depots. It was 2 to 13%. | [tried and failed](turns-on-hot-objects.md) |
| A warm-up has up to 1,000 refusals, or 7,500 after an import. It had up to 127,000. | [tried and failed](warm-up-refusals.md) |
| Admission holds a large cluster below its capacity. | [tried and failed](conflicts-as-congestion.md) |
| A saturated session server with most requests limits all transactions. | [tried and failed](slow-server-limits-all-transactions.md#limits) |
| A fix made idle servers refuse some transactions while a round trip rises. It remains above 64 running transactions. | [tried and failed](view-outlasts-the-outage-limit.md#open) |
| A fix lets about 20 slow HTTP readers delay other large reads. | [tried and failed](slow-clients-blocked-others.md#many-slow-readers-tried-and-undone) |
| A correct work queue that a failed `nest` has started fails its update. | [no fix possible](timer-of-a-failed-nest.md) |
| A fix refuses a pool of workers for up to 10 s after an overload. | [not reached](slow-first-refusals.md) |
| Probably since a fix, TypeScript serves half as many views in an overload with stalls. | [not reached](last-check.md#leads) |
| Slow HTTP watchers delay other large watches. | [not reached](slow-clients-blocked-others.md#still-open) |
| Four principals still can, and a full table slows deliveries. | [not reached](one-reader-filled-the-consumer-table.md) |
| With long timeouts, a lasting overload is refused only once its queue is very long. | [not reached](weakened-promises.md#the-limits) |
| By default, calls with large writes are refused only after 1.5 s. | [not reached](eased-tests-of-the-release.md#overload) |
| The first refusals of an overloaded hot object take up to 2.6 s. | [not reached](eased-tests-of-the-release.md#overload) |
| Hot objects refuse transactions right after their load. | [not reached](cold-start.md) |
| Before Linux 6.15, a packet loss of 1% overloads a cluster. | [not reached](failover.md#loss) |
| Transfers that read under two locks starve. | [not reached](performance-cliffs.md#still-open) |
| Requests that wait for a leader share one budget across shards. | [not reached](admission.md#open) |
| A gRPC client with its default limit cannot read a result of over 4 MiB. | [not reached](grpc-default-message-limit.md) |

## Slowness

| bug | verdict |
|---|---|
| Slow servers' shards piled up on one neighbour, and sessions stayed on few servers. | [fixed](load-stays-on-few-servers.md) |
| Servers that lost half of their CPU kept their shards, and busy ones handed theirs over. | [fixed](starvation-by-the-host.md) |
| A starved server kept its sessions. | [fixed](starved-server-kept-its-sessions.md) |
| A first stall of 58 ms caused an election, and stalls reset links. | [fixed](stable-leadership.md) |
| New objects were not placed with their depots. | [fixed](cold-start.md#new-objects) |
| The calls on one depot collapsed after some seconds. | [fixed](call-time.md#one-depot-collapsed-after-some-seconds) |
| Views taught a client to fetch 30 unused objects per read. | [fixed](where-the-time-goes.md#views-taught-the-client-to-fetch-30-unused-objects-per-read) |
| After a disk was replaced, the feed was read up to 340 times more slowly. | [fixed](copied-changes-are-read-slowly.md) |
| A reader of small pages fell behind the feed. | [fixed](feed-catch-up.md#small-pages-and-changes-that-move-between-leaders) |
| Reference edits after a put were quadratic. | [fixed](edits-after-a-put-were-quadratic.md) |
| A slow transaction allocated more than a fast one. | [fixed](timers-allocate-during-slow-transactions.md) |
| 120 machines have 14 to 159 elections in 20 s without a failure. They had about 300 in 30 s. | [tried and failed](stable-leadership.md#what-remains) |
| A standby and a consumer fall behind at the peak. | [tried and failed](standby.md#storing-ahead-of-writing) |
| After a failover, 500,000 subscriptions of one shard get no frame for 2.3 to 4.1 s. | [tried and failed](watches-at-a-new-leader.md#costs-and-limits) |
| A slow watcher's own transactions wait behind its frames. | [not reached](watch-on-a-slow-link-gets-no-frame.md) |
| A commit during a watch's load is transferred twice. | [not reached](eased-tests-of-the-release.md#watches-eased-after-add44365) |
| A new leader with a cold cache resumes watches slowly. | [not reached](eased-tests-of-the-release.md#watches-eased-after-add44365) |
| A commit of 15 MiB on starved cores causes elections. | [not reached](large-commit-causes-elections.md) |
| On starved cores, an update of 100,000 index entries misses its deadline. | [not reached](large-commit-on-starved-cores.md) |
| A transaction waits for one slow update on each hot object. | [not reached](cliff-behind-slow-updates.md) |
| An update of a hot object usually runs its function twice. | [not reached](advisory-locks.md) |
| Each attempt of a large commit loads its objects again. | [not reached](repeated-loads-of-a-large-commit.md)\* |
| A handover pauses its shard for five round trips. | [not reached](starvation-by-the-host.md#what-remains) |
| A shard with more than F degraded replicas waits for one of them. | [not reached](load-stays-on-few-servers.md#what-remains) |
| On a contended machine, over half of the mixed benchmark's seeds have a cliff. | [not reached](performance-cliffs.md) |
| Large views and updates raise other writers' p99 three to five times. | [not reached](performance-cliffs.md#still-open) |
| Placement keeps following objects that move between viewed groups. | [not reached](automatic-placement.md#limits) |
| A view of a scattered hot object can stop its queue several times. | [not reached](cold-start.md#a-grant-waits-for-its-members-reads) |
| The first query after an import waits up to 2.2 s. | [not reached](partitioning-by-field.md#the-first-query-after-an-import) |
| With 1,024 in flight, nearly all sometimes wait at one server. | [not reached](helper-threads.md#wrong-guesses) |
| After a failover, one long handler delays all workers of a consumer. | [not reached](renewals-of-lost-leases.md) |
| Close failovers keep a consumer waiting. | [not reached](renewals-of-lost-leases.md) |
| A worker that stops during a repeated receive delays the others. | [not reached](late-receive-released-a-lease.md) |
| A linked import or restore takes twice as long as in b69ded6. | [not reached](interface-times.md#what-stands-in-the-way) |
| The command starts up to 10 ms later than in b69ded6, and a write of 1 MB over HTTP takes 6 ms more. | [not reached](interface-times.md#what-stands-in-the-way) |
| Fixes made a restore 0.9 s slower, and plain code perhaps 4 to 7%. | [not reached](cost-of-cluster-version-4.md) |

## Operation and status

| bug | verdict |
|---|---|
| After a switch, page cursors were refused, and `import` panicked. | [fixed](numbers-across-promotions.md) |
| A former primary that lacked commits was "0s behind". | [fixed](former-primary-without-lag.md) |
| A standby of a fenced primary reported no lag. | [fixed](standby-of-a-replaced-primary.md) |
| `status` misjudged splits, lost disks and recoveries. | [fixed](status-misjudged-outages.md) |
| The board misled its user in an outage, and the demo moved its port. | [fixed](board-in-an-outage.md) |
| A copy of an archive shared its consumer, and hid a lag. | [fixed](copied-archive-shared-its-consumer.md) |
| That fix left a consumer after two overlapping backups. | [fixed](orphan-consumer-of-overlapping-writers.md) |
| A continuous backup stopped silently after a new authority. | [fixed](backup-kept-the-former-authority.md) |
| A certificate or authority in a pipe blocked a command. | [fixed](certificate-in-a-pipe-was-read-twice.md) |
| A continuous backup retried for ever on a restored cluster. | [fixed](backup-retried-on-another-cluster.md) |
| A standby's waiting backup exited at a restart. | [fixed](waiting-backup-exited-at-a-restart.md) |
| A minority of fast clocks made `--as-of` refuse later times. | [fixed](time-markers.md) |
| A bucket's region was not learned from a refusal. | [fixed](s3-region-was-not-learned.md) |
| Empty pages of a listing counted as a stall. | [fixed](empty-pages-counted-as-a-stall.md) |
| One row that a schema refused ended an import. | [fixed](import-ended-at-a-refused-row.md) |
| An HTTP call panicked on a failed patch. | [fixed](http-call-panicked-on-a-failed-patch.md) |
| A continuous backup does not report a lost file with only a time marker. | [fixed](backup-and-deployment-limits.md) |
| A stored `meta/core` schema with a cycle refuses every write. | [fixed](schemas-misjudged-values.md) |
| An import that swaps unique values through a deletion is refused. | [fixed](open-bugs-of-imports-and-upgrades.md) |
| An interrupted demo waited minutes for dead servers. | [fixed](interrupted-demo-waited-for-dead-servers.md) |
| `status` called an outage an election, and a stalled server unreachable after a `forget`. | [fixed](stalled-disk-in-drains-and-elections.md) |
| A fix broke the manual's way to run a command in Kubernetes. | [fixed](kubernetes-keys.md) |
| A server that missed an `unrevoke` called the name revoked. | [fixed](missed-unrevoke.md) |
| Only the log says that too much metadata blocks an upgrade. | [fixed](open-bugs-of-imports-and-upgrades.md) |
| On Kubernetes, renewed certificates needed a restart. | [fixed](kubernetes-keys.md) |
| A copy of an archive at the same path on another machine shares its consumer. | [no fix possible](copied-archive-shared-its-consumer.md) |
| Malformed content of an early release fails scans until it is overwritten. | [no fix possible](four-limits-of-rights-and-content.md) |
| `--as-of` refuses a time within any shard's outage of over 9 s. | [not reached](weakened-promises.md) |
| A cursor can expire for a time marker alone. | [not reached](changes-as-replica-state.md) |
| A killed backup at another mount point leaves its consumer. | [not reached](orphan-consumer-of-overlapping-writers.md) |
| An import with rights to a prefix causes denied requests. | [not reached](open-bugs-of-imports-and-upgrades.md) |
| An import that exchanges unique values among over 1,024 keys is refused. | [not reached](open-bugs-of-imports-and-upgrades.md) |
| A directory of 141b739 is migrated although no member answers. | [not reached](open-bugs-of-imports-and-upgrades.md) |
| `can-stop` counts a hung disk for 5 s, and while its server is idle. | [not reached](hung-disk-counts-as-working.md) |
| With more than F invalid certificates, a drain waits. | [not reached](expired-certificate-stops-the-controller.md) |
| A function with protobuf and `net/http` no longer loads with 256 MiB. | [not reached](eased-tests-of-the-release.md#tests-that-ci-skips) |

## Not counted

- Faults of tests and benchmarks. [The eased tests](eased-tests-of-the-release.md) and [the flaky ones](flaky-tests.md) have their own lists, and two older reproductions' set-ups no longer work.
- [Missed targets](targets.md) of speed, and the [limits](weakened-promises.md#the-limits) that are no bugs.
- Six entries that proved to break no promise, and that the manual states: a [reader's delay of writes and unverified annotations](four-limits-of-rights-and-content.md), [revocations without the metadata's shard](admitted-limits-that-stay.md),
  [aborting a pending call by its text](another-principal-resolved-a-result.md), [a reader's own cursor in a switch](standby-limits-that-stay.md), and [an `init` that reads the clock](seeded-generators-in-functions.md).
- Deliberate refusals that replaced a wrong result: of a value that an index cannot represent, of a nested member that `ModifyJSON` would drop, and of an acknowledgement [through a pipe](consumer-pipe.md).
- Leads that no test has confirmed, at the ends of [two](independent-tests-of-cluster-version-4.md#leads-that-nobody-has-followed) [reports](independent-tests-of-hangs-and-memory.md#leads), and the unmeasured cost of metadata on 1,000 servers.
