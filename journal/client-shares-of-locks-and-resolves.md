# One client could use all lock requests or resolves of a server

**Found by** a model-run review of the code, and confirmed in the simulator.

**Showed as** a refused lock request while another client held locks on as many objects as the budget allows. And resolves for a shard without a majority, which each wait for a second,
turned those of healthy shards into "in doubt".

**Cause.** Lock requests had [a share per object](one-backlog-fills-the-lock-budget.md) but none per client. Resolves had one count.

**Fix.** A client may use four times what is left of each budget, as an object may. Resolves that need a shard without a leader may use half of theirs.
A fixed half per client was not chosen, because two clients would then leave nothing.

**Cost.** A lone client gets 6,554 of 8,192. Both refusals make a client ask again; after a refused lock request it first waits for up to a second.

**Tests.** `TestLockRequestsOfOneClientLeaveRoomForOthers`, `TestResolvesForALostShardLeaveRoomForOthers`.
