# An overload of a slow function is never refused (open)

A model-run test found it.

## How it shows

A function computes for 50 ms, and is called at two or three times the rate that its leader completes. After 10 s no call commits, none gets `ErrOverloaded`, and 98% end with
`PendingError` at their deadline. `MaxQueueDelay` changes nothing. A function of 10 ms keeps 16 to 24% of its capacity, and one of 1 ms is refused correctly.

## Cause

From reading the code: a run that passes 5 ms gives up its admission (`markSlow`), and so does each run that waits behind one (`waitForSlot`). So `admitCall` always has a free slot,
and the real queues are the semaphores of the run slots and the heavy slots. They ignore `MaxQueueDelay` and `LatestStart`. Each call gets its slot just before its deadline, and is then stopped.

## Next idea

Let both waits obey the call's queue delay and `LatestStart`, and end with `ErrOverloaded`.

## Test

The sandbox's `TestCallThatWaitsForARunSlotIsRefusedWithinItsQueueDelay`, which is expected to fail. It passes with a short wait. It does not cover the heavy slots.
