# Review of the code against its dependencies

The code was read beside the sources of Pebble 2.1.7, Go 1.26's `crypto/tls` and `net/http`, and Connect. The
assumptions about system calls were checked by reading only. No mismatch that gives a wrong answer or loses a commit
was found.

## Found and fixed

| finding | fix | test |
|---|---|---|
| No test failed if replay ignored `ReplicaCheckpoint.log_sequence`. A deposed leader's entries then follow the installed checkpoint, so the log compares as worse than it is (S1). | None needed. | `internal/node/checkpoint_test.go` fails if the rule is removed, and if it skips one batch too many. |
| Any read right could hold a server's eight snapshots, or their 256 MiB, and block backups. | Backups and exports have separate limits. Only the admin right covers the empty start key, so the protocol needed no new field. The worst case is now 512 MiB. | `TestExportsDoNotBlockABackup`, for the count only |
| `crypto/tls` answers a KeyUpdate from within `Read`, and relies on that write to block. The polled socket accepted every write, so a client that never read could grow a buffer without limit. | The socket refuses writes beyond two chunks. | On the socket only: Go's TLS client cannot send a KeyUpdate. |
| `qgraph certs` did not sync the directory after a rename, so a power cut could undo a revocation. | One writer, `internal/atomicfile`, replaces three. | Atomicity and mode; no test cuts the power. |
| With `DisableWAL`, an ingestion that overlaps a memtable is queued behind it, and `Ingest` returns before it is durable (`handleIngestAsFlushable`). The store was safe only because it flushed first, for another stated reason. | The memtable path had one caller left, and is deleted. | `TestCrashKeepsEveryWrite` |

## Checked, and as assumed

| subject | assumption |
|---|---|
| Pebble | `Ingest` syncs the directory before the manifest edit. A damaged manifest record opens an earlier state, which the log repeats or reports as a gap ([object store](object-store.md)). |
| Install | A replica's old generation is deleted no earlier than its new record is saved, and frozen changes never follow their range's deletion. |
| Write-ahead log | `O_DIRECT` writes are whole pages from aligned memory. A new segment's name is synced before its first record. A reused or resurrected file is ordered by its header. |
| Identity and backup files | Write, sync, rename, and sync the directory. |
| TLS | A temporary read error keeps the partial record. A resumed session's chain is checked against the current authorities. |
| `net/http`, Connect | A write deadline does not outlast its request. A decompressor is closed on every path, which releases its charge. |
| Reused memory | Peer messages are encoded when they are sent, and local and relayed batches are copied. A request is copied before it is sent again. |

One alias is safe only by an ordering. A leader's `object.body` points into a cache item that a commit overwrites in
place. `revealCommit` replaces the body before anything reads it again, and replies that hold a body are encoded at once.

## Left as it is

- Exports still compete with each other, and there is no quota per principal.
- Removing an authority from `ca.pem` does not end the connections that it authenticated, and a server trusts it for
  outgoing connections until it restarts. The [procedure](../docs/security.md#renew-and-revoke) now ends with a restart.

## Structure

`deadcode -test` reported nothing, every protobuf field is used, and no experimental switch remained. `duplicates`
reported generated code, import lists and declarations of the same shape. It missed the three file writers, which
differed in form. Twelve files were split off files that had two jobs.

# Review of changed fault tests, and of steps without a model

The reviewer wrote none of these changes. No wrong answer or loss of data was found, and no production code changed.

## Fault tests that were changed after they had failed

| change | verdict | now |
|---|---|---|
| The checker gave no order to any absent read of a key with a delete of unknown outcome. | Weaker than necessary: it also excused reads that had ended before the delete started. | Only a read that ends after such a delete starts is excused. Two new histories fail on the earlier checker, and a third covers the false alarm. The delete still excuses all later absent reads of its key, even after a new creation. |
| The partial partition used only home servers that reached the leader, and never cut the leader off completely. | Weaker. The first version had been right: the stall was bug 1 of the [chaos runs](chaos-runs.md). | Every other server is a home again, and the leader keeps 0 to 3 links. 200 seeds pass. |
| Scenarios replaced the drawn cache and unsynced-log limits with 16 MiB. | Weaker: no scenario met backpressure. With the drawn limits, one scenario failed at one of 60 seeds, with `ErrOverloaded` after the client's two retries, which is the documented answer. | The drawn limits are back. Only under a tiny limit does `expectCommit` repeat that refusal, within the same timeout. 80 seeds of each scenario pass. |
| The chaos test of planted bugs gained 1% loss. | As strict, but nothing showed that the bug, and not the loss, caused the counterexample. Without loss, a chaos run still misses `read_ignores_prepared_write`. | Each run is repeated without its bug and must pass. All five pairs do. |
| The test at three times the capacity got one thread per server and 8 dispatchers. | As strict: the limits and the factor are the same, the capacity is measured on the same cluster, and more dispatchers offer more of the load on time. It says nothing about servers with several threads. | Unchanged, and not run again. Its target is still missed ([overload](overload.md)). |

## Steps without a model

| step | verdict | evidence |
|---|---|---|
| `handleRetire` | Safe. | It is now a step of `spec/membership`, with notices of any age. No violation in 2 million schedules each for F=1 and F=2, or in exhaustive searches of 0.9 and 3.9 million states (`campaigns=1,moves=2,retirements=1` and `campaigns=2,moves=1,retirements=2`). Without its guard, `retire-on-any-notice`, a shard cannot recover. |
| A home server's own `Prepare` | Safe, by reading, and later by a model (see below). | `PreparedShards` is set before the batch is flushed, and the coordinator skips exactly those shards (S3). Both use the forward's ID as the run (S2), and a forward is never repeated. Votes and refusals follow the forward on the same link, which dispatches forwards first. If the forward is lost, one shard has had no `Prepare`, so recovery aborts. For the same reason an unroutable coordinator may abort at once. |
| A sealed vote is published with bounds | Right. | Recovery commits only after a seal everywhere, or after a commit somewhere, whose time its `Decide` has passed. A new leader rebuilds `isSealLogged`. `TestSealedVoteIsPublishedWithBounds` fails without the rule; it checks the rule, and does not stage the race. |
| The client's direct routing | No caller uses an unvalidated routed read; by reading. | Only `Read` and `Commit` are routed, and items are matched by key. The gateway, the controller, import and restore read in transactions. Backup and export send `Snapshot` requests. The janitor's scan goes to its home server, and it reads each record again in the deleting transaction. Verify reads from servers that it names, and confirms a dangling reference in a `View`. A watch's load sets `ThroughHome`, which a retry keeps. |

## Later changes to tests

Read by someone who did not write them, and found as strict: the simulator's `expectCommit` repeats an overload refusal only under a
tiny limit and within the same timeout; and the locality test retries a status request, which cannot hide a count because counters
only grow.

# Review of the optimizations after release 8372233

The reviewer wrote none of them, and read every commit for lost safety (S1 to S14), data races, aliases of reused memory, weaker
durability or tests, and gains that fit only the benchmark. The [independent check](independent-check.md) ran after each round, also with
`-race` builds of the server and the client, in which every flush forked the lanes.

## Defects

| finding | fix | test |
|---|---|---|
| A process can exit before its io_uring write completes. If that write landed after the restart, replay preferred it to the new segment's batch of the same sequence, which had been acknowledged (S1). Found by reading the kernel's source; never observed. | Replay ends a segment where the next one begins. | `TestLateWriteOfAKilledProcessIsIgnored` |
| Once watchers were served between ticks, a frame could precede the check for a changed route, and so rest on a load from a deposed leader. It also needs that leader's clock to be ahead. | The frontier compares the route epoch. | `TestNoSnapshotBetweenARouteChangeAndTheNextTick` |
| In the release, the controller and the janitor kept dialing their server's previous address, where another cluster could be listening. | They omit a replaced address. | `TestOwnAddressesOmitAReplacedAddress` |
| In the release, the demo printed "invariants: not checked" if its check met an absent or damaged object. | That is a violation. | `TestSplitCheckFindsAMovedShipmentAndALostCommit` |

The review missed one alias, which its author found: a status reply pointed into reused votes (7aaa5e5).

## Read, and found safe

| subject | what was checked |
|---|---|
| Parallel and pipelined lanes | A lane touches only its replicas, and the loop joins the lanes before it reads one. All inputs precede the fork, so the confirmation rounds taken at the fork are late enough (S8). |
| Atomic traversals, deferred confirmations, watermark gossip, `Decide` without an answer, ring placement | Against S1 to S14. The audit catches `atomic_read_ignores_age`. |
| Pooled votes, objects, rows and accept buffers; the client's arena | No pointer outlives its owner. The `Object`s that an application receives are copies. |
| io_uring with `RWF_DSYNC` | It syncs only its own range, so it is used only if all earlier bytes are durable. Tests on `MemFS` do not reach this path. |
| epoll, eventfd, raw socket writes, `MADV_POPULATE_WRITE`, Pebble's failure handling, the WebSocket relay | Against their documentation or source; no mismatch. |

Three gains suit the benchmark, but are not limited to it: spinning for a sequential client, the driver's editing of values in place,
and the comparison's longer warm-up, which all stores get.

## A model of the home server's own Prepare

`spec/commit` has it as `-home SHARD` (`home.go`). Exhaustive searches found no violation, and five mutations of its rules are all caught.

| flags | states |
|---|--:|
| `-shards 3 -home 1`, `-shards 3 -home 3` | 1,112,502 and 1,188,852 |
| `-runs 2 -home 1` | 1,308,902 |
| `-retention -home 1`, `-retention -home 2` | 69,329 and 69,170 |

## Changed tests

| change | verdict |
|---|---|
| The independent check's run on separate machines gained a second power loss. | Stricter: no limit changed. The emulated power loss keeps `O_DIRECT` writes, so only the simulator shows that the log is synced. |
| The checker excuses absent reads after a delete of unknown outcome. | Sound, and limited to attempts that were never resolved. It still excuses all later absent reads of the key; the independent check has no such rule. |
| `ServerDies` and `LosesItsMajority` run with 20 and with 400 clients. | Stricter: with 20 alone, the clients' queues shield the servers. The socket limit grows with the clients, so a pass does not show "no more connections". |
| `ServerDies` had only about 11,000 transactions in flight at the kill. | Weaker in effect, though its burst was unchanged. It now starts 40,000 and requires 20,000 in flight. Four runs pass, with up to 248 of the 256 MiB. |
| `ThreeTimes` confines the servers to a quarter of the cores, and spares the generator collections. | The same limits, and the capacity is measured on the same cores. The refusal p99 now holds only for an application without such pauses, as guarantees.md says. |
| The `Healthy` tests. | Unchanged. Their last run had no vote in doubt, so it did not measure that exception. |
| The tests of server shedding and of the client's throttle were deleted with their code. | The tests of client admission replace them. |
| The timeout test waits three periods, not two, for a delay to be forgotten. | As strict: the peak doubled, and the limit of 110 ms is the same. |
| `TestLeaderPausedThenResumed` also traverses. | Stricter. |

# Review of the structure and the manual after the tuning

The subject was the 13,000 lines that were added after release 8372233. No wrong answer was found.

## Structure

| finding | change |
|---|---|
| `home/home.go` had sessions, requests and invalidations; `link/timeout.go` also shared suspicions; `txn/engine.go` also resolved attempts. | Moved to `home/requests.go`, `home/invalidations.go`, `link/suspicions.go` and `txn/resolve.go`. |
| 2F+1 was computed in five places. Two places each tested for a fully replicated cluster, tested for a conflict, and defined the tag of a response's ID. `duplicates` saw none of these, because each is one line. | `Layout.CountReplicas`, `Layout.IsFullyReplicated`, `Failure.IsConflict` and `wire.ResponseIDTag`. |
| `Node.SetSerial` was thought redundant beside `HasIdleCores`. It was not quite: one followed the loop's own wait for a core, and the other the mean usage of all cores. | `SetSerial` is deleted, and its condition is part of `HasIdleCores`. The average of inputs per flush now also advances while the loop is paced. Lanes still fork under load; the effect on throughput was not measured. |
| `Conn.GetQueuedBytes` had lost its caller. `deadcode -test` did not report it; a count of each identifier's uses did. | Deleted. No switch or environment variable of an experiment remained. |
| `Follow` had nothing to do with followers, and `link.Flush` was a type beside a method of that name. | `UpdateCopy` and `FlushID`. Five more names were changed. |
| The design's path of a commit lacked admission, routing, inboxes, lanes and the way back. Four files in its table of rules did not cite their rule, and S2's match of runs is in `commit/table.go`. | Added and corrected. Each of S1-S14 is cited in every file that the table names. |

Left as they are:

- **Two choices of a coordinator.** They share one line of logic, "outside every touched replica set". The client's works on positions in
  `Routes` and on open connections, sends a one-shard commit to its leader, and is only a hint. The server's works on IDs and link health, and
  is the one that promise 5 relies on. A common function would need a callback for each difference.
- **Two tables with linear probing.** `txn/slot_table.go` has separate tags, eviction and prefetching without a lock. `internal/hashtable` has none of these.
- **Fields that are copied by name.** `Lane.HandleShardRequest` and `ReadRequest.SetOptions` would silently drop a new protobuf field. Neither drops one that its receiver needs today.
- **Data races between lanes** are checked only by a command in [testing](../docs/testing.md#data-races), which needs idle cores and is not in `.ci/run`.

## The manual

| check | result |
|---|---|
| The README's demo and program, the tutorial, and the examples of the Go client, the HTTP API, the CSV import, certificates and several drivers, in a clean clone on other ports; the TypeScript client's first example | All work as written. `--part` did not say that it counts from 1. |
| Links, file names, identifiers, flags and metrics in the pages | All exist. |
| The three state counts of `spec/commit` | As documented. The large searches of the other models were not repeated. |
| The table of rare paths was from the release's code | Measured again, on 20,000 seeds instead of 100,000. All pass. |
| The systemd unit and io_uring | `systemd-analyze verify` passes, and the unit has no `SystemCallFilter`. Under `setpriv`, as another user with no capabilities and no new privileges, a server opens its ring and commits. The unit itself was not started. |
| `ip route ... rto_min` for kernels before 6.15 | The command is accepted in a network namespace. No such kernel was available. |
| A rolling upgrade of 7 servers from 8372233 and back, under 500 txn/s from that release's client | No miss, the longest transaction took 283 ms, the invariants hold and all replicas agree. |

# Review of the fault tests that changed after release 141b739

The reader wrote none of these changes, and compared each test with its released text.

| test | change | verdict |
|---|---|---|
| `TestCopiesOfOneClusterAreNotUsedInItsSuccessor` | The successor is restored from the first cluster, because a client follows no other. | **Weaker; restored.** It relied on both objects having one version. Versions are now times, so validation would have hidden a kept copy. No run of the function may now see one. |
| `TestForgetWorksWithoutShardZeroAndRefusesHarm` | With two of five servers running, a forget takes effect only when a third returns. | The earlier effect is what let two forgets [lose shards](forget-agreement.md). The refusals and the final state are checked as before, and no effect without a majority is a new check. |
| `TestFlippedBitInSyncedDataIsCorruption` | Replaced by `TestChangedByteAnywhereLosesNoBatch` and `TestLostPageIsCorruptionUnlessTheCheckpointCoversIt`. | Stricter: a changed byte must be corrected, and each lost page reported. |
| The log's other tests | Counts and offsets follow the page per sync. `TestMarkAcrossPagesIsFollowedByFullSync` became `TestAsyncSyncOverwritesSyncMark`. | As strict: still three segments, and 1,000 batches. A mark now starts its own page. |
| `TestFlippedBitIsNeverServed` | A rolled-back manifest no longer passes, and only tables may report damage. | Stricter. |
| `TestOnlyReplicaKeepsCorruptData` | It inverts a page, because one bit is now corrected. | As strict for the refusal. **The single bit is back**, and must be survived. |
| `TestFlippedBitIsRepairedFromPeers` | The server must keep its replicas, and the first `verify` must succeed. | Stricter, but no test checked any more that a rebuild keeps the damaged directory. **Restored** as `TestLostLogPageIsRebuiltFromPeers`. |
| The simulator's `flipBit` | It damages 1 byte, or 8 or 64 sectors. | Stricter. `sim_corruptions_detected` must still be raised. |
| The simulator's fault bound | Damaged replicas count towards F, per shard. | The same without damaged blocks, which are new. The manual promises more, one intact replica per shard; the simulator does not test that. |
| `checkFullRedundancy` | New: the lasting faults wait until every live process is a voter. | Right: the survivor of two clones counts towards F until then. The wait fails after the liveness timeout. That survivor reports itself ready too early, which no test objects to. |
| The workers' pause | At most 1 s once the load is ending. | As strict. The pause was the test's own time; the timeout is unchanged. |
| The final resolving | One client per 200 attempts, within the same timeout. | **Weaker; restored.** A client that found the queue empty ended, and could leave a second answer unasked. A last pass follows. |
| The model's order of snapshots (2b2b482) | Votes in a snapshot move before those after its cut. | As strict. The order is only a witness: the model replays it, and rejects a lock point outside its transaction's call. |
| The exemptions of `checkTableSizes` | New check. | Nothing released is weaker. In 200 seeds, ten exempt fields passed the limit, with at most 937 elements; all are caches, free lists, reused messages or tables with a budget. It would miss a leak inside one `wire` message or a B-tree. |
| `cluster.Pause` | It waits until the process has stopped. | Stricter: the server can no longer answer after it. |
| `TestOverloadedHotObjectCausesNoRefusalOfOthers` | 6,000 clients instead of 20, so that the queue still fills. | **Weaker; restored.** With two transactions per client, a client's own admission was never under load. It runs both. |
| `TestBoardViewsNeedNoValidation`, now `TestBoardViewsTakeOneRequest` | Only its name. | **Weaker; restored.** It subtracted three requests per reassignment, which takes fewer now, and so computed 0.89 per view. It counts the views' own requests. |
| `TestHotCopyIsBypassedUntilAReadClearsTheMark` | Rewritten for advisory locks. | **Restored** the check that no commit is followed by a release. |
| The tests of a full queue, an abandoned reservation, a starving transaction and a long queue | Ported to advisory locks. | As strict, with the same limits. The 10 ms hold has no counterpart in the client. |
| The limits of 1.1 attempts per commit | The run before a lock no longer counts. | Weaker by design: they bound sent commits, and allow 2.1 runs of the function. |

# Review of the changes from 63d8d07 to e8e2113

The reader wrote none of these changes. Reading the production code found one bug: a replica's digest included
`has_no_counters`, which a checkpoint of release 141b739 lacks. So `verify` could report equal replicas as different, during an upgrade and after it. It is fixed.
V4 has thin coverage: 13 reads passed it in 300 seeds, and no TypeScript test names it.

| test | change | verdict |
|---|---|---|
| The model's check for stale reads | It excuses a read of a write that had not committed yet (C3). | **Weaker; restored** for views and for updates that commit. Calls need it, and so does an update that reads its batch's writes and writes nothing (630d32f, with tests). |
| `TestCopyWaitsForVotesThatFollowItsArrival` | Half of its rounds were slower, to raise `view_copies_expired`, which the seeds no longer must. | **Timing restored.** The slower rounds are `TestCopyWhoseLockExpiresIsValidated`. |
| `TestServerThatDependsOnRelaysLeadsNoShardWithFunctions` | Deleted with the functions' lease. | **Restored** as `TestCallsSucceedWhileAServerDependsOnRelays`, with the same fault. |
| `TestOverloadedHotObjectKeepsItsGoodputAndSparesColdTransactions` | 275 commits a second during the load, instead of 1,500 in all. New: 95% of refusals within 10 ms. | **Weaker; the old limit fails.** Commits fell from 1,685 to 1,377: from 994 to 960 during the load, and the rest after it. The errors' p99 fell from 3.0 to 0.8 s. |
| `TestNoCallRunsAnOlderVersionAfterDeployReturns`, and the audit's check of revisions | A server that is cut off runs its older version instead of failing. One with empty files must first hear a peer. | **Weaker, as is the promise.** All other servers must still run the new version. |
| `TestOutageCausesRefusalsOnlyWithALongQueue`, now `TestOverloadThatEndsWithinTwoSecondsIsQueued` | 2 s at 1.3 times the capacity, instead of 3 s during an outage. | **Weaker; 3 s fails**, with 2,284 refusals. The client no longer allows a longer queue in an outage. |
| The admission tests' refusals | One may come near the deadline, instead of only at once. | **Weaker; the old check fails** for 703 refusals with short timeouts. |
| `TestRareStallsOfContendedMachinesCauseNoElection`, itself new | Its first stalls went from 58 to 38 ms, with the least timeout. | **Weaker**, in exchange for earlier failovers. |
| `TestReturningServerCatchesUpInTheBackgroundAndThenLeads`, itself new | The log's limit is now 64 MiB. | Narrower: the missed entries always fit in the log. Its time limits are the same. |
| `TestLargeReadsAreSpreadOverIterations` | A read that is refused for its wait is sent again. | **Weaker** in that. Kept, because that refusal depends on the machine's speed. The size limit is the same. |
| `TestFlippedBitIsRepairedFromPeers`, `TestDamagedManifestDeletesNoTable`, `startCheckpointedCluster` | Their setup uses small commits, or waits for all replicas. The damaged table may be preserved later. | The damage and the required result are the same. Only that last check is more lenient, in time. |
| The audit's availability | It excuses probes whose shards are in different parts of a split, and all other transactions during one. Replica sets come from `locate`. | As strict for every earlier fault, since none records a split. A stall inside one part is rejected. |
| The generator's stalled attempts | As a run's only fault, they always get one feature's statements. | Narrower, and it [finds its planted bug sooner](mixed-generator.md). Two planted bugs must now be found by seeds instead of scenarios. |
| The generator's other changes | Probes through faulty servers, background requests, and more leases of views. Transfers have no byte rate to lower any more. | Stricter, but no run has transfers of 64 KiB a second. |
| The simulator's check of memory | It waited for late batches, which hid that one could stop a clone's survivor. | Already undone, with the fix in 4705c8d. Its exemptions only follow renamed types. |
| `TestRemoteCopiesOmitSupersededVersions`, the pacer's and the links' tests | Rewritten for the new mechanisms. | As strict for what those do. The links' faults and limits are the same. |
| The tests of the two throttles, load shedding, congestion, the lag detector and `Wait`'s subscriptions | Deleted with their code. | The tests of `scheduler` and `health`, and the simulator's tests of overload and `Wait`, cover the replacements. |
| The tests of free lists and accept buffers | Deleted with their code. | Nothing is left to test. |
| All others, and TypeScript's | New signatures, `bubble.Run`, moved files, added cases, and a 1 ms offset in the controller's test of load. | As strict. |

After this review:

- `TestOutageCausesRefusalsOnlyWithALongQueue` is back unchanged. The client again allows a longer queue in an outage.
- The hot object's test requires 295 commits a second, which leaves the old code the same margin as 1,500 in all did. That total counted a queue
  of 2 s, which early refusals are meant to prevent. Counting other clients' requests 1.5 or 1.4 times instead of twice gave 1,483 and 1,479 commits,
  and raised the errors' p99 to 2 s. So the old limit still fails.

# Review of the tests that changed from 57d2047 to 7f51f958

The reader wrote none of these changes. No limit, seed or fault of a test was relaxed to make it pass.

| test | change | verdict |
|---|---|---|
| The simulator's bound of F faulty replicas | With the feed on, a server that lost its disk counts until it has copied its changes. | **Narrower; justified.** The manual asks for that wait. Seeds without the feed, or whose cursors may expire, keep the old bound. |
| The simulator's check of memory | All tables of package `index` are exempt. | **Weaker; kept.** Without the exemption, the only failure of the seeds was `Index.partitionPrefixes`, which has a fixed size. The prefix is broader than that needs. The other exemptions follow renamed types. |
| The simulator's clients | They run the real pool, so they change servers as the real client does. One whose call fails in no time sleeps for 1 ms. | Stricter. The check for two answers remains. |
| The simulator's watchers | A live query may end because its index is missing. | New behaviour, and only for live queries. |
| `TestPowerCutKeepsAcknowledgedDirectWrites` | It also calls `RemoveRetiredFile`. | The same seeds and checks. |
| `TestDamagedManifestDeletesNoTable` | It writes 7/8 of the data. | **A changed workload; justified.** A second checkpoint made the damage harmless ([flaky tests](flaky-tests.md)). The assertions are the same. |
| `TestPendingCommitResolvesToWhatHappened` | Only the server enforces its 1 s. Every error must have a `Failure` detail. | Stricter in the outcomes. **It no longer shows** that the answer beats the caller's own deadline, which depends on the machine's load. |
| The dispatch board's test | It waits until both windows are equal, instead of asserting that once. | More lenient in time; two watches may differ for a moment. |
| The generator of random requests | It omits `indexes`, `install_catalog` and `renew_token`, and fills keys more often. | Those are new, and get no random requests. |
| `TestTwoFailuresStallTransactionsBriefly`, the outage tests | The clients' own servers may now be among the failed ones. | Stricter, with the same limits. |
| The audit of logs | A dependent vote may conflict only with its dependencies. Before, it was not checked. | Stricter. |
| `TestSequencedCallsUnderRandomFaults`, the limits of `cliffs_test.go` | The first now checks progress. The second no longer grow with the round trip. | Stricter; the same at the default of 1 ms. |
| The simulator's check of memory, after the renaming | Its exemption of the cache still named `storage.Space`, so four tests failed. | The name is corrected; the exemption is the same. |
| The test of the core monitor | Deleted with its code. | Nothing is left to test. |
| All others, and TypeScript's | Moved files, renamed identifiers, new signatures and added cases. | As strict. |
