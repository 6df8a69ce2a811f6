# A move put three of five replicas in one zone

**Found by** an independent test of membership changes, on real processes.

**Symptom.** Two servers in different zones were replaced at once, and one of the new ones had a slow link. The failure of the other zone then stopped shards.

**Cause.** The planner keeps the zone limit in the desired set, and assumed that a shard reaches it in one change. But the leader swaps in each learner as it
catches up, and did so for the first voter that the layout removes, whatever its zone.

**Fix.** If the learner's zone already has as many voters as the desired set gives it, the learner replaces one of them. One that the layout removes always exists.
So no zone has more voters during a move than before or after it.

**Cost.** Such a learner replaces a live voter of its zone even if a voter of another zone is down. That one waits for its own learner.

**Test.** `TestMoveKeepsTheZoneLimitWhileOneLearnerLags`.
