# Without TLS, a function's caller depended on the interface

- **Found by** an independent test of the clients.
- **Symptom.** `GetCaller` returned "-" for HTTP and gRPC calls, and "" for Go's.
- **Cause.** The gateway's session pool copied the principal, and `auth.Anonymous` is recognized by its address.
- **Fix.** The pool does not copy it. Comparing names was rejected: a credential with that name would have got all rights.
- **Test.** `TestCallWithoutAuthenticationHasNoCaller`.
