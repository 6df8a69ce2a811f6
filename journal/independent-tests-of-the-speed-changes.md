# Independent tests of the speed changes

The speed changes are the commits after add44365. The models that tested them wrote none of them.

## Changed tests

A model-run review compared each test of add44365 that was changed or deleted with its successor. Where the successor could be easier, it ran the original against the new code.

| test | change | verdict |
|---|---|---|
| `TestWorkersThatWaitTwoThirdsOfTheirTimeoutAreNotRefused` | One run of 2 minutes replaced 100 rounds of 10 s, and the bug was called fixed. | **Eased, and restored** as an expected failure. The original had 114 refusals in round 26; before, one round in six had some. The [bug](hot-queue-mistakes-a-slow-spell.md) is rarer, but open. |
| `TestRollingUpgradeMigratesIndexes` | The watcher keeps to one server. | Stricter, but it lost the watcher whose session server may restart. It now has both, and passed 3 of 3 runs. |
| `TestWatchesContinueWithoutTransferringUnchangedObjects` | The boards reconnect after the write. | Kept, because the original's pause never applied to watchers. The original now fails for a prefix, with 4 bodies instead of 3: a commit during a load arrives twice. add44365 does that too. Of 40 write times within 20 ms of the crash, 10 failed there and 21 now. |
| `TestLeaderWithAColdCacheAnswersAsFastAsItsDiskAllows` | Storage reads end within the tick, instead of at its end. | Eased, and kept. With the original timing, 10,000 versions take 80 ticks, against 23 from the cache, so that expected failure would remain. The limit of 128 reads in progress causes it, and is deliberate. |
| `TestTickInspectsABoundedNumberOfQuestions` | It removes the keys directly. | As strict. With the original message, a tick also takes 452 questions at both sizes. |
| `TestSaturatedServerLowersALimitByItsFractionOfTheRequests` | Replaced by a test of equal shares. | Its rule was [replaced](slow-server-limits-all-transactions.md), and two tests in the simulator check its purpose. A client of add44365 loses that rule, which 65449ab did not have. |
| The two searches for failing seeds | Replaced by directed scenarios | Still expected failures, with the same limits, and now with controls |
| `TestTransfersWaitForAtMostOneOfSeveralSlowUpdates` | 40 rounds instead of 10 | Still an expected failure, and stricter |
| Two tests of the package `watch` | The frames of different clients have another order. | As strict. That order is not promised. |
| 15 other tests of known bugs | Only the marker is gone. | The same limits, timing and workloads |
| Three planted bugs | They follow the new lookup of locks. | The same faults, by reading |

The other edits follow signatures, or add cases. The simulator now counts a pause as stolen CPU time, and gives the session of the function calls its real principal. Both follow the real server.

## Watches

Two model-run tests used separate processes on one busy machine. Each value lists the versions of its writer's other keys, so every frame can be checked as a snapshot. A planted bug in the resumption caused 992 bad frames.

| | first test | second test, after the fixes |
|---|---|---|
| Crashes, pauses, cut links, lost and outdated disks, joins and slow readers, with the runs of the upgrades | No bad frame among 757,476, under 328 faults | None among 642,110 of the Go client and 146,764 over HTTP, under 140 faults |
| Upgrade from 65449ab | No bad frame | No bad frame, with that release's client |
| Upgrade from add44365 | **1,060 bad frames** ([fixed](watches-at-a-new-leader.md#a-wrong-frame-on-the-way)) | No bad frame, with 5 and with 12 servers |
| A departure from an earlier subscription | **A torn frame** in a unit test (fixed likewise) | That test passes. |
| A stale hint to a shard that loses its majority | Suspected | 36 of 36 watches and live queries opened within 0.2 s. A build from before the [fix](opening-a-watch-of-a-group.md) stalled two for the test's 12 s. |

- **A client that only watches leaves a paused server later.** Its longest gap between frames rose from 1.2 to 1.4 s, and with two paused servers to 2.4 s.
- **12,000 waits for one key** all ended within 1 s of the write, in 16 rounds, of which 9 had a crash. In one of those, 452 ended with `ErrOverloaded`; on add44365 none did. With 24,000 waits, up to 5,000 exceed the server's limit of requests in both versions. That is [fixed](woken-waits-failed-as-overloaded.md).
- **A read with a stale hint can fail,** in add44365 too. That [bug is open](read-with-a-stale-hint-fails.md).

## Admission and calls

A model-run test checked about 580,000 outcomes against stored markers and counters, under kills, pauses, a throttled server and cancellations. None was lost or wrong. It found four regressions, which are fixed:
short timeouts evicted waiters with long ones, and later [got their pool refused](slow-first-refusals.md); a [window of the session server](slow-server-limits-all-transactions.md) halved a pool's commits; and calls with large writes
[overran a small server](call-admission.md). Its scripts pass on the final code. The TypeScript queue, parked bytes and nested transactions were not tested.

## Leadership and locks

Another found no violation under about 60 faults, with several or all servers stalled, a drain, preferred zones and an upgrade from 65449ab. It found that [leaders stayed uneven](load-stays-on-few-servers.md), which is fixed, and three
regressions of the [shared lock queue](several-hot-objects.md), which was removed. Its scripts passed 4 of 4 runs after that removal, which may not have produced a pending batch. A starved server [kept its sessions](starved-server-kept-its-sessions.md) while all others were on probation.

## The last changes

Two model-run tests of five minutes each found no regression.

- The [client's reused timers](timers-allocate-during-slow-transactions.md) held in two runs with pauses and kills, and 7,558 checked operations.
- The bound on the calls' written bytes recovered in 8 of 8 runs. **An overload of calls that write 60 KB also gets another function's small calls refused,** as in add44365: at 256 MiB, 45 to 50% at 550 a second (before: 63%), and all during a burst (88%).
  At 2 GiB, 100 workers get 3 to 6% refused (4%). All functions share the bound; a share for each is the next idea.
- The fixes for thenables, a certificate's file, lost changes of metadata and Cherokee conditions held. Lost responses, promotions and expiry were not run. In two of four upgrades, a suspended index still answered
  for about 0.1 s after `index list` had shown [its replacement](suspension-is-listed-early.md).

## Seeds

6,250 new seeds of the simulator's mixed workload passed, on three commits up to 791d9e8c.
