# A reader could resolve, and so abort, a transaction

**Found by** a review of the rights against those of the release, where only `--write` allowed `Resolve`.

**Cause.** The fix for [a reader's pending call](call-of-a-reader-stays-pending.md) opened `Resolve` to every right, because a request did not tell a call from a transaction.

**Fix.** The checksum of [an attempt's nonce](reused-attempt-ids.md) tells them apart, and no transaction can commit under a call's. A read or call right resolves only calls.
Whoever has such a right and is given the text of another's call can still resolve it.

**Tests.** `TestOnlyWritersResolveTransactionsAndEveryCallerResolvesCalls`. `TestEveryOperationAgainstEveryRight` and the case "resolve by a reader" expect a denial again.
