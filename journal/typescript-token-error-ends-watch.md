# One error of the token function ended a TypeScript watch

- **Found by** an independent test of the clients.
- **Symptom.** The token function failed once during a reconnection, as it does when a browser loses its network. Watches and consumers ended with that error.
- **Cause.** The router passed the error on unchanged, and they retry only "unavailable".
- **Fix.** It is "unavailable", with the original as its `cause`, as in Go.
- **Test.** `scripted.test.ts`, "a watch survives a failure of the token function".
