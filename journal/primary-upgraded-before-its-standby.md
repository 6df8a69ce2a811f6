# A standby of version 3 stops at a unique index with a Cherokee condition (open)

**Found by** a model-run test of the [migration of indexes](migration-of-defective-indexes.md).

**Shows as** a follower that repeats "a copy of index … needs cluster version 4", and a `cluster promote --accept-loss` that fails with the same text. The primary was upgraded before its standby, against the upgrade's steps,
and has a unique index with a `:nocase` condition that [depends on the case of Cherokee](condition-that-orders-cherokee.md). Once the standby's servers are upgraded, the promotion succeeds and the index is enforced.

**Cause.** Servers of version 3 would misread the condition, cover further objects, and refuse the primary's writes of those. So the copy is refused, and the follower takes that for a failure.

**Not built.** The follower could leave that index out until the standby's upgrade. A promotion before then would serve without its uniqueness, or still be refused.

**Test.** `TestRollingUpgradeOfAPrimaryBeforeItsStandbyAllowsAPromotion`, with the binaries of both releases, is expected to fail.
