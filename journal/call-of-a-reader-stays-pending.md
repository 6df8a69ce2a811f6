# A reader could not resolve its own call

An independent test of the functions killed a server under calls of a token with only a read right. They returned a `PendingError` at once, which `ResolveCall` could never settle.

**Cause.** A read right allows a call, and a client resolves every call whose reply is lost, but `Resolve` needed a write or call right.

**Fix.** Any right that allows a call allows `Resolve` of a call. The first fix allowed it for [every attempt](reader-could-resolve-transactions.md).

**Test.** `TestOnlyWritersResolveTransactionsAndEveryCallerResolvesCalls` in `internal/net/auth`.
