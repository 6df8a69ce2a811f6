# Assertions on wall-clock latency

A test that limits a duration on real processes fails on a busy machine without any fault. The Go and TypeScript tests were searched for clocks, short timeouts and sleeps.
[Another model has checked](checked-tests-and-cases.md) the first table, and has written the second. "Seen to fail" names the defect with which the replacement was run.

| test | limit | replacement | the original now | seen to fail |
|---|---|---|---|---|
| `TestWaitIgnoresAMoveAndIsWokenOnTheNewShard` | median of 100 ms, after 3 s | The same name in the simulator: 100 ms for each of four groups, commit included | waits for the first runs; checks only the count of runs | with polling waits |
| `TestSetTakesManyCountersOfOneKeyInLinearTime` | 3 s | 3 s of the process's CPU time; the set has no operation to count | | with a linear search: 67 s |
| `TestSIGHUPReloadsTLSFiles` | 6 s for five reloads | `TestSignalReloadsTheFilesAtOnce`: no virtual time passes | waits for five log records that only a signal causes | with the signal ignored |
| `TestShortScansOfManyNewObjectsDelayNothing` | 2 s per scan and update | `TestPageTakesWorkInProportionToItsLimit`, which existed, counts the items that a page copies | deleted | |
| `TestReplacementDelaySurvivesChangesOfController` | 30 s | The same name in package `controller`: 30 s, 8 s and 5 s of virtual time | waits for the replacement | without the stored outages |
| The client's test of a cluster without a majority (`failover_test.go`) | 20 s until `ErrUnavailable` | `TestViewFailsAsUnavailableWithoutAMajorityAndWithoutAnyServer`: 20 s | has the fixture's timeout | |
| `TestOnlyReplicaServesAllButTheDamagedObjects` | 10 s per read | `TestViewOfAnObjectWithoutAnIntactCopyFailsAsUnavailable`: 10 s, with three damaged replicas | has the package's timeout | |
| `TestDamagedDataBlockLosesOnlyItsKeys` | 5 s, before the first scrub | The scrubber gets no turn at all | | |
| `TestOpenLoopIncludesQueueingTime`, `TestUnfinishedAndDroppedOperationsAreMisses` | 2 s to drain; a stall of 400 ms | Virtual time, with the same numbers | | |
| TypeScript: "the timeout and the signal end a function that never settles" | 5 s | `deadline.test.ts`: exactly 50 ms on mock timers | requires the message of the 50 ms timeout | |
| TypeScript: the two tests of a released lock | a commit within 3 s | The release precedes the run | | without the release |

## Moved by that check

| test | limit | replacement | the original now | seen to fail |
|---|---|---|---|---|
| `TestShortScansOfManyNewObjectsDelayNothing` | 2 s per scan and update | The same name in the simulator: 200,000 objects, 150 scans, 2 s | deleted | with lost waiters; with slices of two items |
| `TestTokenSourceKeepsTheConnection` | a lifetime of 6 s | The same name in package `session`: one connection for ten lifetimes of 6 s | waits for a connection that outlasts a token | with a late renewal; the original, if the server ignores it |
| `TestWaitingCallOfARevokedTokenDoesNotCommit` | disconnected within 4 s | `TestRevocationEndsOpenConnections`: 2 s of virtual time | waits for the end of the calls, and then for 2 s | with a poll every 6 s; the original, without the check of a call's age |
| TypeScript: "a transaction waits at most 4 s for silent servers" | 5 s | Fake timers, with the same numbers | | with a limit of 6 s |
| TypeScript: the two tests of a kept lock | no commit for 3 s or 2 s | The same times as lower bounds, counted from before the lease | | the first, with a release after one slow run |
| TypeScript: the two tests of a released lock | a commit within 3 s | The release must name the granted lock and its shards | | with a wrong ID |

## Kept on real time

| tests | why |
|---|---|
| Lower bounds, and sleeps before a check that nothing has happened | A slow machine cannot fail them. |
| `waitUntil` and other timeouts of 10 s or more around steps of milliseconds | They only end a test that hangs. |
| `checkTarget` in `internal/testing/chaos` | It asserts only with `-long`, as a benchmark. |
| The audit's stall limit of 10 s | It is the promise that the audit checks on real processes. The simulator has tighter limits. |
| The tests of exhausted descriptors (4 and 5 s) | A longer wait would pass through the handshake timeout, and a limit on descriptors needs a process. |
| TypeScript's test of a renewed lock: its reads come every 2 s, with a lease of 4 s | The server's clock ends the lease. Only a stall of 2 s fails it, which is also the client's ping timeout. |
