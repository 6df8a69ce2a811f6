# An overload of a slow function was never refused

A model-run test found it.

## How it shows

A function computes for 50 ms, and is called at two or three times the rate that its leader completes. After 10 s no call commits, none gets `ErrOverloaded`, and 98% end with
`PendingError` at their deadline. `MaxQueueDelay` changes nothing. A function of 10 ms keeps 16 to 24% of its capacity, and one of 1 ms is refused correctly.

## Cause

From reading the code: a run that passes 5 ms gives up its admission (`markSlow`), and so does each run that waits behind one (`waitForSlot`). So `admitCall` always has a free slot,
and the real queues are the semaphores of the run slots and the heavy slots. They ignore `MaxQueueDelay` and `LatestStart`. Each call gets its slot just before its deadline, and is then stopped.

## Fix

Both waits obey the rule of package `queuedelay`, by default within two thirds of the remaining time. The wait for a run slot also leaves twice the current delay of the heavy slots.

**Wrong guess:** that bounding each wait would do. A function of 50 ms then committed one call a second. Each call waited for its run slot, computed for 20 ms, and expired in the queue of the heavy runs.

Three servers on four cores, 12 s of computing offered per second, and a timeout of 3 s; one run each:

| function | commits a second before | after | unknown outcomes before | after | refusals after: p50, p99 in ms |
|---|--:|--:|--:|--:|--:|
| 300 ms | not measured | 3 | not measured | 0 | 23, 25 |
| 50 ms | 0 | 18 | all | 0 | 3, 9 |
| 10 ms | 1 | 250 | 83% | 0 | 7, 2,832 |

So over 1% of a short function's refusals are still expiries, and its accepted calls wait for 2 s, unless they state a maximum queue delay.

## Tests

The sandbox's `TestCallThatWaitsForARunSlotIsRefusedWithinItsQueueDelay` and `TestCallThatCannotPassTheQueueOfHeavyRunsIsRefusedBeforeItRuns`.
