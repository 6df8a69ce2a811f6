# An independent check of the promises

## Problem

The simulator and `qgraph chaos` share their workloads and their checker, and were written with knowledge of
the protocol. A wrong assumption could be in all of them. `test/audit` was written from the README and
`docs/` alone, and imports only package `qgraph`. The promises and the last results are in
[guarantees](../docs/guarantees.md#the-independent-audit).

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

Not covered: corrupt disks, TLS, overload, the 24-hour limits, `Tx.Wait`, restoring a backup, and the TypeScript client.

## Can it fail?

27 violations planted in a record are all rejected (`TestPlantedViolationsAreRejected`). 25 bugs of `internal/planted` were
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
([guarantees](../docs/guarantees.md#the-independent-audit)). None had a violation or a failed probe of a healthy shard. The slowest explicit errors on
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

## Mistakes in the audit

- The first run on separate machines reported 16 stalls of healthy shards during a split. Two servers had
  never been named by `qgraph status`, so their replicas counted as up. With the replica sets completed from the
  same cluster, the same record has no stall. The rule was kept, because it errs only towards false alarms, and
  the faults now include each server.
- It signalled a killed server's pid again before the restart. On a busy machine the pid had been reused,
  apparently by threads of two restarted servers, which died without a log line. It now uses process handles.
- When only traversals remained atomic reads, most of its views stopped using that path. Registers are now read both ways.
