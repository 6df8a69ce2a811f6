# Rebalancing stays blocked after the faults have ended (open)

**Found by** the simulator, with seed 93817 at 20eb9ec. Of seeds 1 to 100,000, only [one other](change-lost-with-one-damaged-copy.md) fails.

**Symptom.** More than 3 minutes after the last fault, 10 shards are still degraded, and none is unavailable. The controller says that they "lack a replica until its server
returns, reconnects or is replaced".

**Cause.** Not established, and no fix was tried.

**Test.** `TestRebalancingEndsAfterTheFaultsOfSeed93817`, expected to fail.
