# An independent check of the promises

## Problem

The simulator and `qgraph chaos` share their workloads and their checker, and were written with knowledge of
the protocol. A wrong assumption could be in all of them. `test/audit` was written from the README and
`docs/` alone, and imports only the public packages. The promises and the last results are in
[guarantees](../docs/fault-testing.md#the-independent-audit).

## Design

- Every value is the ID of the function run that wrote it, with checksummed padding of up to 32 KiB, which exposes reused memory.
  Every write follows a read of the same item, so the version order is known, and one cycle search decides strict
  serializability. A discarded run has its own ID, so its writes would be noticed. Blind writes are copies of an item that was read.
- An absence has no version. So deletions and reference edits move an item that must be in exactly one
  location, and phantoms use keys that are never deleted. Each add also writes a receipt, which makes every
  counter read exact.
- Each read path is used: `GetMany`, paged scans, traversals of depth 0 to 2, watches, exports and the HTTP gateway, from clients with
  a large, a tiny or no cache. Runs also read their own writes, undo a `Nest`, and panic.
- Availability is judged without knowing the faults: the audit polls each server's HTTP port, and excuses a
  shard from when three of its replicas give no response until all do. It learns replica sets from `qgraph status`,
  and assumes that a key's shard is its xxHash modulo the shard count.

Not covered: corrupt disks, overload, the 24-hour limits, `Tx.Wait`, restoring a backup, and the TypeScript client.

## Can it fail?

The violations planted in a record are all rejected (`TestPlantedViolationsAreRejected`). 25 bugs of `internal/planted` were
compiled in, and 17 were caught. A short run lasted 48 to 70 s with `-- --loss 0.005`. A long run, for the bugs that remained, lasted 180 s
with about 100 faults of 0.9 s and 1% loss.

| result | bugs, with the number of violations |
|---|---|
| caught in a short run | `cached_read_not_validated` 1,527; `range_not_validated` 594; `forget_unacknowledged` 376; `rerun_while_in_doubt` 123; `atomic_read_ignores_age` 78; `escrow_ignores_undecided_adds` 49; `snapshot_skips_undecided_votes` 28; `read_ignores_prepared_write` 14; `snapshot_ignores_markers` 13; `vote_below_floor` 5, in one of three runs; `commit_after_revoke` 4; `no_seal` 2; `watch_ignores_locks` 2 |
| caught in a long run | `promise_to_worse_log` 51; `transfer_omits_records` 13; `speculative_read_validated_once` 1; `snapshot_ignores_dependencies` 1 |
| **missed** | `no_ballot_confirmation`, `atomic_read_not_confirmed`, `trust_restarted_disk`, `forget_before_watermarks`, `new_leader_drops_read_locks`, `counter_version_of_last_add`, `checkpoint_omits_seals`, `snapshot_ignores_log_order` |
| not run, as a kill loses no write | `acknowledge_before_sync`, `log_never_synced` |

The simulator catches all of them. `watch_ignores_locks` needs watches of few keys, and packet loss: without loss it is still missed.

## Findings before release 8372233

No run of the unmodified code lost a commit or gave a wrong answer. All findings concern errors that came
late or without cause. The same faults were applied three times to 12 machines (the first run lacked the last fault):

| code | calls | probes that did not fail within 5 s | `ErrUnavailable` with at most two servers cut off |
|---|--:|--:|--:|
| at first | 341,341 | 36 | 8 |
| with fix 1 | 348,968 | 27 | at least 25 |
| with fixes 1 to 3 | 320,364 | 11 | 0 |

1. **Calls did not fail fast when every server was silent.** The client kept a silent connection for 7 s, and
   then made its callers wait for a search that costs a handshake timeout per few addresses: 3 min 25 s with
   120 servers (`TestCallsFailFastWhileEveryServerIsSilent`). Killed servers refuse connections, which had hidden
   it. So had the audit's first probes: they wrote from their cache, and became pending, which is allowed. Read-only
   probes found it. A search now goes on without its callers after 2.4 s, and the slowest error locally is 2.7 s.
2. **A server refused healthy shards just after its partition healed.** Peers choose it as a coordinator from
   its first link on, but its routes had been missing for over 2 s. It now restarts that timeout
   (`TestReconnectedServerWaitsForRoutesBeforeItRefuses`).
3. **A short-lived connection restarted the 2 s wait** (`TestShortLivedConnectionDoesNotRestartTheWait`).

4. **The waits for two outages added up.** With a second power loss 1 s after the restart, 11 probes still passed 5 s, and the
   slowest error took 6.6 s: 2 s each for a connection, for a leader, and for the new connection's silence. A test with that sequence took
   6.0 s. Both clients now limit the sum to 4 s (`txn/outage.go`, `TestWaitsForSuccessiveOutagesHaveOneLimit`). A transaction's first request
   has no timer, to save CPU, and ends by the other timeouts within about 4.3 s.
5. **Fix 2 covered only a server that was cut off from all but one peer.** After partitions of three and of six servers
   healed, 24 probes were refused on healthy shards. Any returning link now postpones refusals by 1 s, at most once in 3 s
   (`TestNoShardIsRefusedWhileAPartitionHeals`).
6. **The TypeScript client dialed silent servers one by one**, for 2 s each. It now starts another dial every 250 ms.

## Runs of c331aa6

The two main runs had 416,336 calls on one machine and 275,638 on twelve. These add to them. None had a violation. The first four shared a busy machine.

| run | calls | faults | longest stall |
|---|--:|---|--:|
| `--rebalance`, 9 servers | 215,864 | 6 drains and rejoins, each during another server's restart | 0.06 s |
| 5 servers with 4 threads, beside 20,000 reassignments a second. The lanes forked in only about 540 flushes. | 85,841 | 9, of two servers | 1.1 s |
| A build that forks from 6 inputs on, with 7 servers: 254,000 flushes on three of them since their last start | 252,083 | 14, of all 12 kinds | 1.0 s |
| That build and the audit with `-race` and `--stall-limit 20s`, short of CPU. No data race; 497 probes failed, some as overloaded. | 19,362 | 11, of two servers | 13 s |
| Rolling upgrade from 8372233 and back, 7 servers, with old and new clients at once. `qgraph verify` agrees. | 71,718 and 71,357 | 14 restarts | 0.16 s |

One change followed, 2f5b3f4: a client refuses nothing for a queue of up to 256. With it, 9 local servers with `--rate 3000 --workers 192`
had no violation and no refused probe of a healthy shard, in 330,875 calls and 13 faults. The refusals had been seen only on separate machines.
Both main runs were then repeated with the same faults on 2f5b3f4 (415,201 and 260,220 calls), and after one more change on 3078a08
(413,139 and 256,354 calls). None had a violation or a failed probe of a healthy shard. The slowest explicit errors on
separate machines took 4.9 and 4.8 s, close to the limit of 5. These repetitions were started by the author of the changes, with the unchanged program.

## Findings after the release

No run lost a commit or gave a wrong answer. The defects that reading found are in the [review](review.md).

1. **An outage made a client refuse healthy transactions.** 54 probes of healthy shards got `ErrOverloaded`; those examined came
   5 s into a power loss of three servers, when transactions for the lost shards occupy the client's limit. It now tolerates a queue of 4,096
   during an outage (`TestOutageCausesRefusalsOnlyWithALongQueue`). That power loss then caused no such refusal.
2. **Refusals at the start of a conflicting load.** 21 and 22 probes were refused in two runs, in the second all within the first 7 s.
   The audit is a closed loop of 192 workers on a few keys. A pool that is starting looked like an overload, and its retries kept the refusals going
   (`TestWorkerPoolThatStartsSlowlyIsNotRefused`). A queue of up to 256 is now tolerated. A larger pool that starts slowly can still be refused.
3. **Open: a rerun after a pending attempt can pass 5 s.** With two double power losses in 150 s, on 21712bb, 2 of 5,792 probes broke the
   limit. Their attempts were resolved as aborted after 4.05 s, just before the second loss, and a rerun may wait 1 s (`rerunAllowance`).
   That code is unchanged. Failing such a rerun at once would bring back errors just as a cluster returns, and the limit was not raised.

## The audit after release 141b739

The audit had passed a release with many faults. The widened one ran against that release, with its client and `--skip moves,calls`.

| fault of the release | why it was missed | now |
|---|---|---|
| Write skew through a hot object's counter | Counters were outside the dependency graph, and on objects that nobody rewrote. | A counter of a hot register holds the number of an item's version. Found in all 4 full runs, of 40 to 150 s. |
| Exports out of real-time order | They were not ordered by real time, and 64 shards were marked at once. | Found in the one run with the new default of 1,024 shards and a sequence written from caches. Missed before that, with 64 and 256. |
| Errors under partial partitions | No such fault, and errors were only a note. | 580 violations in 45 s. |
| Any token could administer | No TLS, and only requests that a client library sends. | 57 in 45 s. |
| A reused idempotency key dropped a write | Only identical requests were repeated. | 78 in 45 s. A record that expires early is not tested. |
| A clean restart with two servers down | It was excused like a crash. | 7 stalls in one such fault. |
| Catch-up livelock | Little data, and no slow server. | Found with `--servers 5 --faults tenth --fault-duration 95s --ballast 300`: still behind 2 minutes after the repair. The new code took 13.5 s. The default 8 s misses it. |
| A stale absent key after a failover | No key was deleted beside others of its shard. | **Still missed**, in 77,479 calls and 63 faults. The workload exists now, but the fault needs two exact delays. |

Runs of the new code, on 32 cores with a load average of 30 to 140. The only violations were calls of over 10 s.

| run | calls | faults | over 10 s |
|---|--:|--:|--:|
| 9 servers, 64 shards, before fix 1 | 181,338 | 17 | 0 |
| 9 servers, e3dfef6 | 233,358 | 16 | 0 |
| 9 servers, a4572a0, beside two other runs | 126,458 | 14 | 8 |
| `--rebalance`, a4572a0 | 52,443 | 4 | 0 |
| `--servers 7 --rate 1500 --faults two --fault-duration 1500ms`, with 0.5% loss; five runs | 44,792 to 120,425 | 23 to 71 | 8, 0, 2, 2, 24 |

1. **A restarted server led shards before it had compiled the functions**, and passed `/healthz`. Every call on those shards waited. It now takes
   no leadership until then (`TestRestartedServerLeadsNoShardUntilItCanRunCalls`). With two of five servers restarting, the slowest call fell from 7.5 s to 0.3 s, in one run each.
2. **A repeated call lost its position in a lock queue.** On a hot object, the p90 of calls was 1.4 to 2.2 times that of updates in four runs, and 1.0 times
   in the one run with the fix (`TestRepeatedCallKeepsItsPriority`). In that run, the one with 24, the updates were slower than in any other.
3. **Open: writers of two hot objects are slower under constant faults than in the release.** Their p99 was 4.6 to 17 s, against 3.6 s in one run without moves and calls.
   I suspected leaked advisory locks. A log of every lock refuted that: about 70% of the locked time was ordinary grants of 45 to 50 ms, and 11 clients form small batches.
4. **Open: calls waited 11 s beside a server with an empty disk and a tenth of its CPU.** They began just as a deployment took effect, during which
   four servers had restarted. I guessed that the slow server led before it knew the catalog, but its log shows that it declined leadership from its start.
   The cause is unknown. A call that already waits for a module does not follow a handover, which may be part of it.
5. **Open: a client does not cross a split.** Nine separate machines were split into four and five for 10 s, and the clients reached all (7b78256).
   Every shard had a majority on one side, but clients stayed with their home servers: 27 stalls, 4,823 errors and 2 lagging watches. The examples that the audit printed all lie
   in the split. The run's 358,480 calls had no wrong answer. The release's audit passed splits, presumably because `/healthz` then failed on every server, which excused them.
   I first blamed the power loss that followed, and repeated it in vain: the audit's clock had started 31 s before that of the faults.
6. **Calls failed in a partial partition.** Two of nine separate machines reached only each other and a third (c0d8d71). Replication used relays, but the lease on the
   functions does not, so 24 calls on their shards got `ErrUnavailable`. Such a server now hands its shards over. The next run, with that partition twice
   and without the split, had no violation.

## Mistakes in the audit

- The first run on separate machines reported 16 stalls of healthy shards during a split. Two servers had
  never been named by `qgraph status`, so their replicas counted as up. With the replica sets completed from the
  same cluster, the same record has no stall. The rule was kept, because it errs only towards false alarms, and
  the faults now include each server.
- It signalled a killed server's pid again before the restart. On a busy machine the pid had been reused,
  apparently by threads of two restarted servers, which died without a log line. It now uses process handles.
- When only traversals remained atomic reads, most of its views stopped using that path. Registers are now read both ways.

## The audit with splits

| commit | setting | calls | result |
|---|---|--:|---|
| about 79d8fb8 | One machine at a load average of 150, 12 faults | 67,417 | 80 calls took over 10 s, after restarts. Each server compiled the functions again, for up to 9.5 s. It now caches the machine code. |
| 1005032 | Nine machines, with a [split](split-clusters.md) | 287,982 | No violation |
| c14d624 | The same | 263,685 | No violation |
| c14d624 | One machine, with rights and 21 faults | 360,926 | No violation |

The first setting was not repeated after the fix.

## Limits that the runs up to c14d624 showed

- **A transaction can take over 10 s while servers fail and CPU is short.** That happened to calls on an overloaded machine, while restarted
  servers compiled the functions. A server with an empty disk still must. In the run above, the slowest took 5.4 s, on a hot object.
- **An error can take over 5 s.** In an earlier run, 2 of 5,792 probes were pending for 4 s, aborted, and met a second power loss in their
  rerun. They ended by their own deadline, not committed. The wait for a commit's outcome has no limit, and the rerun gets 1 s more.
- **The audit misses faults that need exact timing.** An earlier version found 17 of 25 planted bugs. The other bugs, and a log that is
  not synced, are found only by the simulator.

## The audit of indexes, queries, the feed and the archive

The author of these checks wrote none of the features, and took the promises from the manual.

| promise | how it is checked |
|---|---|
| A query is strictly serializable, has no phantoms, and sees its own writes. Indexes, also partial ones and those of references, are never out of date. | Workload `queues`. The length of a queue is an item whose version is that number, and which only queries can read: counts, first and last pages, referrers and prefix listings. Each append writes a new key, so a phantom is a lost update in the existing checker. |
| A unique index never admits two, allows swaps, and refuses only with a cause. | Workload `plates`, with deletions. Every read, frame, export and prefix of the feed is searched for a duplicate. |
| An index can be built and dropped under writes and faults. | A second unique index is built, read and dropped again and again. `qgraph verify` recomputes the others. |
| A write that moves an object's time forward saves it from expiry. | Workload `leases`. In the feed, no deletion may follow a renewal. |
| A live query's frames are states of the serial order, never go back, start after their client's commits and catch up. | Ranges, the newest three, traversals and counters, by the check of watches. |
| The feed has each commit whole and once, no other, after those that it read and its client's earlier ones. `HasMore` is exact, cursors sort, and changes survive lost disks. | Each run notes its writes. Two readers, one of which starts after all faults, change clients between pages. |
| A consumer delivers at least once, in order; a shared one by key. | Two workers each, which release one batch in 20. |
| An archive has every commit before its first time and none after its second, and a restore has that state and its indexes. | Twelve exports at random times, and one restore. |
| Rights apply to all of these. | 27 more forbidden requests, and the feed of a token. |

Not covered: OIDC sign-in and changes of roles (only that a token cannot set one), that expired objects are deleted in time, erasure, the expiry of cursors, the
feed's principal and time, S3 and encryption, and queries and live queries over HTTP or TypeScript.

25 violations planted in a record are rejected (`TestPlantedViolationsOfIndexesAndFeedsAreRejected`). Nine bugs of `mutation` were compiled into three builds,
each run for 40 s on 5 servers with 0.5% loss.

| result | bugs |
|---|---|
| caught | `query_ranges_not_committed`, `unique_entry_is_overwritten`, `expiry_trusts_its_scan`, `feed_ignores_undecided_votes`, `feed_sorts_by_attempt`, `live_query_ignores_page_time` |
| unknown: another bug of the build broke the same promise | `live_query_ignores_locked_adds`, `shared_consumer_ignores_keys` |
| **missed** | `backfill_lists_bodies`: no vehicle moves between shards |

### Updates that add to their own index range livelocked

No run gave a wrong answer. But in the first long one, eight updates of one queue made no commit for 21 s, in 40 to 50 runs each. The machine was overloaded,
and I first blamed that. The runs' reads showed that the queue's length never changed.

After two conflicts, an update locks its ranges and its written keys. Index entries are derived at the commit, so no lock had them: all the locks were granted at once,
and each refused the others' entries. Scans of a tag escape this because they queue for the start of their range. In the simulator, with a round trip of 10 ms
(`TestUpdatesThatAddToTheirOwnRangeTakeTurns`):

| rule | 16 updates |
|---|---|
| before | 2 commits in 20 s, and 2,854 runs |
| A writer passes the reads of a younger lock, by its `Prepare`'s priority. | The same: an attempt under a lock has a queue's priority, which hides its age. |
| The `Prepare` carries its lock's priority. **Chosen.** | 16 commits in 1.15 s, and 115 runs; a tag's range takes 0.9 s and 47 |

An exclusive lock on the range's start was not tried. It would not order updates that read different indexes of the same objects, but would save runs:
every waiting update still runs once per commit, so 150 of them take 15 s and 12,564 runs, against 8 s and 514 on a tag. That is open.

### Runs

Nine local servers with TLS and `--rate 700`, on 32 cores that were shared with other work.

| commit | load average | calls | faults | violations |
|---|--:|--:|--:|---|
| 103f78c4 | 85 to 110 | 69,008 | 9 | 314 calls over 10 s, on the queues and on hot registers; 9 refused calls; two empty disks caught up in 67 s. One false alarm: a token's feed had its own key. |
| f16e4378 with the fix | 43 to 86 | 96,893 | 11 | None. The slowest call took 9.98 s, and the slowest catch-up 30 s. |
| 8af507b3, ecfdea6f and the fix | 53 to 79 | 112,712 | 17 | 25 calls over 10 s, up to 16 s, and one refused call. Most wrote hot registers while two servers were down and others restarted. Whether only the load caused that is unknown. |

## The run of 39fe5b1 on separate machines

The figures are of a 200 s run of commit `39fe5b1` on nine separate machines, with 120,679 calls. Two servers and then all lost power. Two were paused, two were
cut off, and all lost 2% of their packets for 15 s. Rights were checked on one busy machine, in a run with 112,712 calls and all 16 kinds of fault.

| promise | check | checked | violations |
|---|---|--:|--:|
| 1. Never undone | Each committed write is overwritten, or read at the end | 96,131 | 0 |
| 2. Strictly serializable | Transactions and exports have no cycle of dependencies and real time, also through absent keys and counters | 100,280 | 0 |
| 3. A stale read aborts | No read returns a version that was overwritten before its call; none is overwritten twice | 267,947 | 0 |
| 4. One outcome | No write of an uncommitted call is seen; two clients resolve each pending one to the same outcome and result | 23,352 | 0 |
| 4. Fails fast | Probes without a majority get an explicit error or are pending within 5 s; the slowest error took 3.6 s | 415 | 0 |
| 5. Healthy shards commit | Probes commit within 5 s; the longest stall was 0.8 s | 31,699 | 0 |
| 5. No errors | No probe of healthy shards fails, and no call with a 20 s timeout while at most F servers are down | 92,174 | 0 |
| 5. Nothing starves | No such call takes over 10 s, and no watch lags that long | 60,475 | 0 |
| Counters | Reads equal the committed adds, within bounds; each `ErrBound` has a cause | 2,151 | 0 |
| Idempotency keys | Each key commits once. A repeated `Call` returns the first result, and another HTTP request with the key fails | 2,967 | 0 |
| Watches and exports | States are serializable, never go back, and start and end current | 5,991 | 0 |
| Catch-up | `/healthz` succeeds within 60 s of a repair, and `qgraph verify` at the end | 22 | 0 |
| Deployments | No call runs a version that was replaced before it began, unless its server is cut off from the deployment | 7,255 | 0 |
| Queries | Counts, pages, referrers and listings fit the serial order, and two updates never miss each other's new object | within 1 to 4 | 0 |
| Unique indexes | No read, frame or prefix of the feed has a value twice; each refusal has a cause; no build under load fails | 24,732 | 0 |
| Expiry | No object is deleted after its renewal | 426 | 0 |
| Live queries | Frames of ranges, traversals and counters are serializable, never go back, and end current | 5,529 | 0 |
| Change feed | Readers and consumers get each commit whole and no other, after its dependencies | 148,669 | 0 |
| Continuous backup | Exports and a restore as of a time are serializable, and lie between the two printed times | 13 | 0 |
| Rights | Every request outside a token's rights fails, and a permitted write once the token is revoked. A token's feed has only its keys | 1,036 | 0 |

Its limits at that commit:

- While servers fail and CPU is short, a call can take over 10 s, because a server with an empty disk must compile the functions.
- On a machine that is short of CPU, updates of hot objects and ranges can take over 10 s during a fault: 25 of 48,063 in the run on one machine, the slowest 16 s. One call was refused.
- It does not check sign-in through OpenID Connect, or erasure.
- An error can take over 5 s if a commit is pending across one failure and its rerun meets another.
- It misses faults that need exact timing, and a log that is not synced. Only the simulator finds those.
