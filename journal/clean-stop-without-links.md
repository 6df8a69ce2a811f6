# A clean stop without a live link lost the vote

**Found by** an independent test of the core.

**Showed as** an outage of every shard, with two of five servers down, after a third was restarted with SIGTERM while it was cut off, or twice within 70 ms.

**Cause.** The stop record named only live peers as grantors. With none, no grant could arrive, and later claims queued behind that one.

**Fix.** The record then names the last peers that were alive, or the predecessor's grantors. Any set is safe. Naming all replication peers would have
needed a grant from one of the two that are down.

**Still open.** An independent test of the fix cut a server off together with a peer, crashed that peer, and then restarted the server, with a third one down. The record names
only the crashed peer. Naming the last set that was a majority was considered and not built: if three servers stop cleanly in turn and a fourth restarts, the third
and the fourth would then wait for each other's grant. A fix has to tell peers that have stopped from peers that are cut off.

**Tests.** `TestCleanStopWithoutALiveLinkKeepsTheVote` in the simulator, and `TestCleanStopInAMinorityKeepsTheVote`, which is marked as expected to fail.
