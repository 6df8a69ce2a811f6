# A call right could not resolve its idempotency key

**Found by** a review of the rights of functions.

**Showed as** a denial of `Resolve` with the key of a call that the same token had made, so a lost call could not be cancelled.

**Cause.** Resolving a key is a transaction on the principal's idempotency record, and only a write right allowed those.

**Fix.** A call right allows them too. It still allows no part without a key.

**Tests.** `TestCallRightAllowsResolvingOwnIdempotencyKeys` in `internal/net/auth`, and `TestIdempotencyKeyOutlivesItsFunction` in `test/e2e`.
