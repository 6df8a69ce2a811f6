# Queued calls failed long before their timeout

A model-run test found it.

## How it shows

A burst of calls has over 10 s of work for one server, and a timeout of 100 s.

1. If the function computes for 0.1 s, about half of 200 calls fail with `ErrTooLarge`, which tells the application not to retry. Each succeeds alone.
2. Of 1,000 calls of 15 ms on one object, about half are refused with `ErrOverloaded`, the first after 2.5 s, even with `UnlimitedQueueDelay`.

## Cause

Both are from reading the code.

1. `longestRunTime` times `Function.Run`, which includes the waits for a run slot, an instance and a heavy slot. `convertError` takes over 9 s for the function's own excess.
2. `CallRequest.GetTimeout` caps the timeout at `MaxCallTime`, and every queue delay derives from that. The client takes the refusal as final.

## Fix

1. The waits for slots do not count. All 200 calls commit.
2. If a call's maximum queue delay exceeds the 5 s that a server accepts, the Go and TypeScript clients repeat it after a refusal, until that delay has passed. By default that takes a timeout of over 15 s.

With pauses of up to 1 s, only 564 of the 1,000 calls committed, probably because each runs once before the object's queue refuses it. With pauses from 2.5 to 20 s all do, but in 70 s, for 15 s of work.

**Cost.** A call with a long timeout learns of an overload only after a third of it. Python repeats every refused request until its timeout.

## Tests

1. The sandbox's `TestCallThatOnlyWaitsForARunSlotIsNotTooLarge`
2. The simulator's `TestBurstOfCallsThatFitsItsTimeoutIsNotRefused`, and TypeScript's "a refused call is repeated only if it may wait for longer than a server lets it"
