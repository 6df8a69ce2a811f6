# Resolving an idempotency key was denied during an outage

- **Found by** an independent test.
- **Symptom.** A token with only a call right got "permission denied" inside an `unavailable` error.
- **Cause.** Resolving a key commits its cancellation. If that attempt was in doubt, the client resolved the attempt, which needs a write right.
- **Fix.** The client then repeats the cancellation, which reads the record again. Allowing the request would let callers [abort others' attempts](reader-could-resolve-transactions.md).
- **Cost.** None.
- **Test.** `TestKeyResolutionNeedsNoRightToResolveAttempts`.
