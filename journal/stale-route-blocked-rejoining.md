# A stale route kept a restarted server from rejoining

**Found by** the simulator, at seed 2994 of 3,000.

**Symptom.** A server never became ready, although every shard served.

**Cause.** It had missed the announcement of an idle shard's new leader, and kept asking the former leader for the chosen position. That one ignored the
request. Only a refused read or commit corrects a route, and there was none.

**Fix.** A server that does not lead the shard answers the request by withdrawing the route. The requester then looks for the leader.

**Test.** `TestPositionRequestToAFormerLeaderWithdrawsTheRoute`.
