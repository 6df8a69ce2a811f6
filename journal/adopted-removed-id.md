# An emptied machine adopted its removed ID

**Found by** an independent test of the membership fixes, as a lead.

**Symptom.** A machine was emptied after its removal, and started with `--join` under its old name and address. It took its old ID, with which it must exit once it learns of the removal.

**Cause.** A server without a cluster adopts the layout of any peer that dials it, which is how an emptied member returns while shard 0 is down. A peer that had missed the removal dialled before the join ended.

**Fix.** It first asks the servers at its `--join` addresses, for at most a second, and refuses the peer if one of them knows that the ID is removed. If none answers in time, it still adopts the ID.

**Test.** `TestEmptiedServerDoesNotAdoptARemovedID`.
