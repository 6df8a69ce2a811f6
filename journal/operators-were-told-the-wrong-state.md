# A server at its connection limit counted as down

**Found by** an independent test of membership changes, on real processes.

**Symptom.** A healthy server with `--max-connections` watches was reported unreachable, was replaced, and could be forgotten. In the same test `cluster wait` said
"balanced" while a blocked drain's servers held every replica.

**Cause.** Status requests use client connections. Only a server certificate was exempt from the limit, so the commands never were, and without TLS the controller was not either.
`cluster wait` compared the shards with the plan, and a plan without a live receiver moves nothing.

**Fix.** Administrative calls set `Hello.is_maintenance`, and the limit does not refuse such a connection if it has the admin right. The controller already reports a blocked
drain as an obstacle; the status now also checks by itself that no draining or forgotten server is a voter.

**Cost.** An administrator can exceed `--max-connections`, up to the limit on descriptors.

**Tests.** `TestServerAtItsConnectionLimitAnswersOperators`, `TestClusterIsNotBalancedWhileADrainingServerVotes`.
