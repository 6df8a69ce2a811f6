# A starved server kept its sessions while all others were on probation

**Found by** a model-run test of the [speed changes](independent-tests-of-the-speed-changes.md), and then shown in the simulator.

**Showed as** a server that lost half of its CPU time, and handed over its shards but none of its sessions, after each other server had stalled twice.

**Cause.** It advised sessions only to servers that were not on a long probation. A handover of shards already used those as a last resort.

**Fix.** Once a starved server has considered every server without finding a better one, it accepts one on probation. A degraded server still gets no session,
and a server that only has more sessions than another still waits for the end of that one's probation.

**Test.** `TestStarvedServerShedsItsSessionsWhileAllOthersAreOnProbation`.

**Cost.** The search takes one tick per server, so 1.2 s with 120 servers, before the first session moves.
