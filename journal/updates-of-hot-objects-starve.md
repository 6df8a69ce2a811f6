# An update of a hot object starves without a fault (open)

A model-run test found it.

## How it shows

1. An update writes a hot depot, and reads an object of the same leader that others overwrite without reading it. It never gets its lock, and fails with `ErrOverloaded` near its deadline.
2. An update reads a hot object, and has an `Add` that violates its bound, or an `AddRef` on an absent object. It reruns 60 to 100 times, and often ends with a timeout instead of `ErrBound` or `ErrNotFound`.

## Cause

Both are from reading the code.

1. `findUnreadableWriter` makes a lock request wait while any `Prepare` is queued on any of its objects. Objects that it only reads are not locked before two conflicts,
   so new blind writes keep joining that queue, and the transaction never runs again to get a conflict.
2. The `Prepare` ends the lock, and `handleRefusal` validates the reads one round trip later, when the next batch has changed them.

## Next idea

1. Wait only for the writers that were queued at the grant, or only on locked keys.
2. Keep the lock until the refusal's reads are validated, as `ChecksUniquenessFirst` does for a unique violation.

## Test

These simulator tests are expected to fail. Each first passes without its trigger.

1. `TestUpdateOfAHotObjectDoesNotStarveBehindBlindWrites`
2. `TestUpdateThatReadsAHotObjectGetsItsBoundViolation`
