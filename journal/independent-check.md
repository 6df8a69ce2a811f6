# An independent check of the promises

## Problem

The simulator and `qgraph chaos` share their workloads and their checker, and were written with knowledge of
the protocol. A wrong assumption could be in all of them. `test/audit` was written from the README and
`docs/` alone, and imports only package `qgraph`. The promises and the last results are in
[guarantees](../docs/guarantees.md#the-independent-audit).

## Design

- Every value is the ID of the function run that wrote it, and every write follows a read. So the version
  order is known, and one cycle search decides strict serializability. A discarded run has its own ID, so
  its writes would be noticed.
- An absence has no version. So deletions and reference edits move an item that must be in exactly one
  location, and phantoms use keys that are never deleted. Each add also writes a receipt, which makes every
  counter read exact.
- Availability is judged without knowing the faults: the audit polls each server's HTTP port, and excuses a
  shard from when three of its replicas give no response until all do. It learns replica sets from `qgraph status`,
  and assumes that a key's shard is its xxHash modulo the shard count.

Not covered: rebalancing, old or corrupt disks, TLS, overload, the 24-hour limits, and the TypeScript client.

## Can it fail?

25 violations planted in a record are all rejected (`TestPlantedViolationsAreRejected`). Six bugs of
`internal/planted` were compiled in, for 30 s each:

| bug | violations |
|---|---|
| `cached_read_not_validated` | 866 stale reads, and more |
| `range_not_validated` | 483 stale reads |
| `read_ignores_prepared_write` | 39 stale reads |
| `rerun_while_in_doubt` | 38 reads of writes that were not reported as committed |
| `escrow_ignores_undecided_adds` | 7 counter violations |
| `watch_ignores_locks` | **none**, also in 120 s. Only the simulator is known to catch it. |

## Findings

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

## Mistakes in the audit

- The first run on separate machines reported 16 stalls of healthy shards during a split. Two servers had
  never been named by `qgraph status`, so their replicas counted as up. With the replica sets completed from the
  same cluster, the same record has no stall. The rule was kept, because it errs only towards false alarms, and
  the faults now include each server.
- It signalled a killed server's pid again before the restart. On a busy machine the pid had been reused,
  apparently by threads of two restarted servers, which died without a log line. It now uses process handles.
