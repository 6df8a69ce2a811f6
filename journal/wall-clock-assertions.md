# Assertions on wall-clock latency

A test that limits a duration on real processes fails on a busy machine without any fault. The Go and TypeScript tests were searched for clocks, short timeouts and sleeps.
Nobody else has checked the replacements yet. "Seen to fail" names the defect with which the replacement was run.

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

## Kept on real time

| tests | why |
|---|---|
| Lower bounds, and sleeps before a check that nothing has happened | A slow machine cannot fail them. |
| `waitUntil` and other timeouts of 10 s or more around steps of milliseconds | They only end a test that hangs. |
| `checkTarget` in `internal/testing/chaos` | It asserts only with `-long`, as a benchmark. |
| The audit's stall limit of 10 s | It is the promise that the audit checks on real processes. The simulator has tighter limits. |
| The tests of exhausted descriptors (4 and 5 s) | A longer wait would pass through the handshake timeout, and a limit on descriptors needs a process. |
| `TestTokenSourceKeepsTheConnection` (a lifetime of 6 s); TypeScript's two tests of a kept lock, and its search within 5 s | Real clocks of a client and a server race. Not moved. |
| `TestWaitingCallOfARevokedTokenDoesNotCommit` (4 s), and the tests of archives and deployments | Their mechanisms were being replaced. |
