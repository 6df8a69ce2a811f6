# `verify` did not reconnect

**Found by** an independent test of the operator's tools.

**Showed as** "dial tcp: missing address" once all servers were down. The failure of only the command's own server could cause it too.

**Cause.** `verify` fetched the layout from its session's address, which is empty from the loss of a connection until the next call.

**Fix.** It waits for the session's connection, which fails over, or reports that no server is reachable.

**Test.** `TestVerifyReconnectsAfterItsServerHasFailed` in `test/e2e`.
