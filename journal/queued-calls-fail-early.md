# Queued calls fail long before their timeout (open)

A model-run test found it.

## How it shows

A burst of calls has over 10 s of work for one server, and a timeout of 100 s.

1. If the function computes for 0.1 s, about half of 200 calls fail with `ErrTooLarge`, which tells the application not to retry. Each succeeds alone.
2. Of 1,000 calls of 15 ms on one object, about half are refused with `ErrOverloaded`, the first after 2.5 s, even with `UnlimitedQueueDelay`.

## Cause

Both are from reading the code.

1. `longestRunTime` times `Function.Run`, which includes the waits for a run slot, an instance and a heavy slot. `convertError` takes over 9 s for the function's own excess.
2. `CallRequest.GetTimeout` caps the timeout at `MaxCallTime`, and every queue delay derives from that. The client takes the refusal as final.

## Next idea

1. Subtract the waits for slots.
2. Let the client repeat a call that was refused only because of the cap.

## Test

These tests are expected to fail. Each first passes with a short wait.

1. The sandbox's `TestCallThatOnlyWaitsForARunSlotIsNotTooLarge`
2. The simulator's `TestBurstOfCallsThatFitsItsTimeoutIsNotRefused`
