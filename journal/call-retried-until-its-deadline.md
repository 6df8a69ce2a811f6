# A call on an unavailable shard was retried until its deadline

**Found by** an independent test of the fix for watches that ended at a graceful stop, which had caused it.

**Showed as** a timeout after 10 s instead of `ErrUnavailable` after 3 ms, for a function that touched a shard without a majority, and for requests about indexes.

**Cause.** That fix mapped two more codes to `ErrUnavailable`. Servers invert the same map, and took the lowest code, which asks the client to retry.

**Fix.** The two codes are converted outside the map.

**Test.** `TestConvertErrorKeepsTheCodeOfEachFailure` in `internal/client/txn`.
