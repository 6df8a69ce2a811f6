# The repeat of a committed call failed once its function was removed

**Found by** a review of the idempotency of calls.

**Showed as** `unknown_function`, which means "not committed", for a call that had committed with the same idempotency key.

**Cause.** The worker looked up the function before the key's record.

**Fix.** If the function is missing and the call has a key, the transaction still starts. It replays the record, or fails with `unknown_function` once the record's absence is validated.

**Test.** `TestIdempotencyKeyOutlivesItsFunction` in `test/e2e`.
