# Clients stayed with a drained server of the first release

**Found by** an independent test of the operator's tools.

**Showed as** a continuous backup that exited or kept failing after an upgrade, with "request must have exactly one operation" or "names no operation".
`index list` failed in the same way.

**Cause.** A server of 141b739 that was drained while it was down cannot learn of that from upgraded members, which refuse it. It runs on, accepts clients,
and calls every newer operation invalid. Clients do not try another server for an invalid request.

**Fix.** Both clients know the binary version from the `Welcome`. They refuse feed, index, query and call requests to such a server as unavailable, which causes a
failover. The Go client also tries to leave it before an administrative request. A backup took a layout of version 1 to mean that there are no functions, and now always asks for them.
The `function` commands try their next address if a server with cluster version 1 calls the request invalid. A continuous backup of a cluster that is not yet upgraded names that cause.

**Cost.** With no upgraded server in reach, these requests give `ErrUnavailable` instead of `ErrInvalid`, so a reader of the feed waits.

**Limits.** That server runs until it is stopped or upgraded. Commands that call only the first of their addresses fail if it is that server, and name it.

**Tests.** `TestRollingUpgradeLeavesNoClientOnADrainedServer` in `test/e2e`, with the released binary; `TestOperationThatAServerDoesNotKnowIsUnavailableThere` in
`internal/client/connpool`; and TypeScript's `compatibility.test.ts`.
