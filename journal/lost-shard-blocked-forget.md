# One lost shard kept the others down after a power cut

**Found by** an independent test of the fixes to `cluster forget`, on real processes.

**Symptom.** Three of nine machines were gone for good after a power cut, and shared 4 of 36 shards. The first release forgot two of them, and 16 shards served again. Now none did.

**Cause.** A request is deferred until F+1 replicas of every shard answer. It cannot be accepted here: the servers see the same as when two of the three disks are intact, and forgetting those would lose the shard.

**Fix.** `forget` does two things, and only the removal is final. The holders of a deferred request now do the other at once: their elections excuse the server while it does not answer.
That needs no agreement. Every such quorum has F+1 servers that are neither excused nor empty, so any two intersect, whatever each candidate excuses. The server may return with its data.

**Rejected.** Taking a third, refused request as the declaration that the shard is lost. A refused command would then destroy data.

**Cost.** A server counts towards the fault bound from the request on. The excuse ends with the request, so the operator repeats the command after another power cut.
The lost servers stay members until their shard is intact or empty servers have run under their names.

**Tests.** `TestDeferredForgetRestartsTheIntactShards` in the simulator; `TestEmptyServersOnOtherMachinesRestartTheIntactShards` for the remedy that came first.
