# The survivor of two clones was ready before it voted again

**Found by** a [review](review.md) of the simulator's checks, and then shown in the simulator.

**Showed as** a ready server whose shards had its dead clone as a voter. An operator could count it as rejoined, and stop two others. `can-stop` was right.

**Cause.** A replica is a voter by the last configuration that it has applied. The clone had received the later ones, and the survivor learned of them only as its catch-up
reached them. `status` took the server's word for the shards that the layout gives it.

**Fix.** A leader's probe carries the index of its last chosen configuration, from cluster version 4. A replica that has not applied that index does not report
itself as a voter, so `/healthz` and `qgraph_ready` fail. No rule of the protocol uses the index. `status` compares the server's process with the voters of every shard.

**Wrong guess:** the first test passed without the fix. Every replica had acknowledged the entries, so the leader had dropped them, and a voter that needs a checkpoint was
already not ready. The bug needs a leader that keeps its log, as for another absent replica.

| rejected without a trial | why |
|---|---|
| A server is not ready while any replica lacks chosen entries | Followers outside the primary quorum do after each election, so healthy servers would be named in recoveries. |

**Limit.** A survivor that was paused is ready by its own account until its leader's first batch, or that link's timeout. `status` does not depend on that.

**Test.** `TestSurvivorOfTwoClonesIsReadyOnlyAsAVoter`, which fails without either half of the fix.

**Cost.** A few bytes in each request for an acknowledgement, and one comparison for each received `Accept`.
