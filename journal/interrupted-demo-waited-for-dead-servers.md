# An interrupted demo waited minutes for its dead servers

**Found by** a model-run test of health checks.

**Showed as** `qgraph demo` ending 160 s after SIGTERM, once all its servers had been killed. `qgraph bench` has the same steps.

**Cause.** The final check also runs after a signal. It resolved the pending attempts for 30 s, and then repeated its unavailable reads for 2 minutes.

**Fix.** After a signal, resolving gets 5 s more, and a read that fails as unavailable ends the check. That demo now ends in 15 s, with the same exit status.
A timeout for the whole check was rejected, because a large fleet needs minutes.

**Cost.** An interrupted run is not checked if an outage then outlasts the client's own limit.

**Test.** `TestCheckDoesNotWaitForAnOutageAfterAnInterruption`.
