# `cluster forget` counted the losses that it saw

**Found by** independent tests of the operator's tools and of recovery, on real processes.

**Symptom.** With the runbook followed, shards were lost although three or four disks were intact. In other runs the command refused, and advised a
restore, although every shard had four intact replicas.

**Cause.** The check added up the servers that it knew to be forgotten or empty. A silent server, and one that ran empty without a cluster, counted as intact.
Without a leader it checked the configuration of every replica, so a replaced server's stale one could veto the request, or stand in for the real replica set.

**Fix.** `base/shardview/removal.go` has one rule for `forget`, `drain`, `can-stop`, `/restartz` and `/healthz`: a majority of each side of the newest configuration
must answer with a replica. The newest is that of the log with the highest last ballot, which `ReplicaStatus` now reports; the longest log is wrong, because a
deposed leader can have a long suffix that was never chosen. A request that cannot be proved safe yet is stored, like one without a majority of the servers.

**Cost.** `forget` is not final while any shard has fewer than F+1 replicas that answer, unless that shard is known to be lost and does not have the server.

**Rejected.** Refusing an unproved request. The released procedure forgets servers before it starts the others, and expects exit status 0.

**Tests.** `TestForgetNeedsAMajorityOfTheNewestConfiguration`, `TestForgetWaitsUntilMostReplicasOfEachShardAnswer`. Two older tests expected a request to take
effect with a minority of a shard answering, and now expect it to wait.

This fix [kept intact shards down](lost-shard-blocked-forget.md) beside a lost one.
