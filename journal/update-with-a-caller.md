# Every Update with WithCaller that wrote was refused

**Found by** an independent test of the clients, with the manual's example.

**Showed as** `ErrInvalid`: "only servers set ... principal".

**Cause.** One option was both the result of `GetCaller` and the principal that the worker's commits name for the change feed. No test used `WithCaller`.

**Fix.** They are two options, and only the worker sets the second.

**Test.** `TestUpdatesWithACallerCommit` in `qgraphtest`.
