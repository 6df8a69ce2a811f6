# One lost shard kept the others down after a power cut

**Found by** an independent test of the fixes to `cluster forget`, on real processes.

**Symptom.** Three of nine machines were gone for good after a power cut, and shared 4 of 36 shards. The first release forgot two of them, and 16 shards served again. Now none did.

**Cause.** A request is deferred until F+1 replicas of every shard answer. It cannot be accepted here: the servers see the same as when two of the three disks are intact, and forgetting those would lose the shard.

**Failed attempt, undone.** `forget` does two things, and only the removal is final. The holders of a deferred request now do the other at once: their elections excuse the server while it does not answer.
That needs no agreement. Every such quorum has F+1 servers that are neither excused nor empty, so any two intersect, whatever each candidate excuses. The server may return with its data.

**Rejected.** Taking a third, refused request as the declaration that the shard is lost. A refused command would then destroy data.

**Why it was undone.** The argument holds only for intact disks: the excuse [lost commits](deferred-forget-excused-a-witness.md).

**Still open.** The remedy is to start an empty server under each lost name.

**Tests.** `TestDeferredForgetRestartsTheIntactShards` in the simulator is expected to fail; `TestEmptyServersOnOtherMachinesRestartTheIntactShards` covers the remedy.
