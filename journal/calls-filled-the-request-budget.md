# One client's calls got every other client refused

**Found by** `TestOneFunctionCannotOccupyAllCallSlots`, which failed in about half of the CI runs, and then by a model-run test on real processes: with 250 waiting calls of 256 KiB,
40 of 40 updates of another client were refused on an idle cluster.

**Wrong guess.** The test was first taken for flaky, and replaced. The replacement failed its review, and the original was right.

**Cause.** A call held the front end's budget of all requests until it was answered. That budget was smaller than one function's share of the worker's, so for large arguments the share never applied.
Which limit a burst met first depended on how the calls were batched into frames, hence the intermittence. The worker's own reads and commits passed the same check.

| option | verdict |
|---|---|
| Release a call's bytes once the worker has charged them | A forwarded call is charged by another server's worker, so nothing would bound the session server. Not built. |
| Lower the worker's budget below the front end's | Calls for many leaders still add up at one session server. Not built. |
| A budget for calls at the front end, with shares | Chosen. |

**Fix.** Calls take nothing from the other requests' count or bytes. One function gets three quarters of their budget, and one client half for it. That half equals the former budget, so no single client is refused earlier than before.
Both budgets now use `fairshare.Budget`, whose rule counts the new call too. The worker's former rule let a third function take the last bytes, which refused all calls.

**Cost.** Calls in progress can hold a 16th of `--memory` besides the other requests' 32nd. A call has one more hash and six more map operations.

**Tests.** `TestCallsInProgressLeaveRoomForOtherRequestsClientsAndFunctions` and `TestCallsOfManyClientsLeaveRoomForAnotherFunction`. The original test is unchanged, and passed 20 of 20 runs.
