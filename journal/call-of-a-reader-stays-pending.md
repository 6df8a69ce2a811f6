# A reader could not resolve its own call

An independent test of the functions killed a server under calls of a token with only a read right. They returned a `PendingError` at once, which `ResolveCall` could never settle.

**Cause.** A read right allows a call, and a client resolves every call whose reply is lost, but `Resolve` needed a write or call right.

**Fix.** Any right that allows a call allows `Resolve`. It needs the attempt's random ID, so it gives a reader no access to other clients' calls.

**Test.** The case "resolve by a reader" in `internal/net/auth/request_test.go`, and `TestEveryOperationAgainstEveryRight`. Both used to expect a denial.
