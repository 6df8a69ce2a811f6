# A clean stop without a live link lost the vote

**Found by** an independent test of the core.

**Showed as** an outage of every shard, with two of five servers down, after a third was restarted with SIGTERM while it was cut off, or twice within 70 ms.

**Cause.** The stop record named only live peers as grantors. With none, no grant could arrive, and later claims queued behind that one.

**Fix.** The record then names the last peers that were alive, or the predecessor's grantors. Any set is safe. Naming all replication peers would have
needed a grant from one of the two that are down.

**Test.** `TestCleanStopWithoutALiveLinkKeepsTheVote` in the simulator.
