# A clean stop without a live link lost the vote

**Found by** an independent test of the core.

**Showed as** an outage of every shard, with two of five servers down, after a third was restarted with SIGTERM while it was cut off, or twice within 70 ms.

**Cause.** The stop record named only live peers as grantors. With none, no grant could arrive, and later claims queued behind that one.

**Fix.** The record then names the last peers that were alive, or the predecessor's grantors. Any set is safe. Naming all replication peers would have
needed a grant from one of the two that are down.

An independent test of the fix cut a server off together with a peer, crashed that peer, and then restarted the server, with a third one down. The record named
only the crashed peer. It now names the 2F-1 peers whose links were lost last, so with F=2 any one of them may have crashed. Peers that were last seen degraded are omitted: they may have stopped
cleanly, and two records that name each other can wait for each other's grant.

Ordering the peers by their last batch, or by the last change of their link, failed: both can rank a peer that crashed just before the partition above one that was only cut off.

**Cost.** No set is best for all faults. If two of those three have crashed, the vote is lost even if the last one runs.

**Tests.** `TestCleanStopWithoutALiveLinkKeepsTheVote` and `TestCleanStopInAMinorityKeepsTheVote` in the simulator.
