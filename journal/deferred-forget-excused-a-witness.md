# A deferred `cluster forget` let a former replica set lead

**Found by** an independent test of the membership fixes, on real processes.

**Symptom.** A former set with one stale server and one on an old copy elected a leader once `forget` named its third server. Acknowledged commits were lost.

**Cause.** [An earlier fix](lost-shard-blocked-forget.md) excused a deferred server in every configuration, also where it was the only one that knew of the move.

**Fix.** That excuse is removed. Limiting it to the layout's desired set would not help if no running server has the newer layout.

**Cost.** The outage that the earlier fix ended is back. It is beyond the fault bound.

**Test.** `TestDeferredForgetDoesNotExcuseTheWitnessOfAFormerSet`.
