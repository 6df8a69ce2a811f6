# A server with a stale layout expired retained changes

**Found by** reading the change feed's code, and reproduced in the simulator.

**Symptom.** A server was down during `changes enable`, and caught up before it learned the layout. Once it led a shard, cursors within the retention failed with "cursor expired".
The same happened if `--max-age` or `--max-size` was raised while it was down.

**Cause.** Each tick enforced the retention of the server's own layout, and a layout without one expired everything. Expiry is final, and one batch from a peer can bring both the current
cluster time and a checkpoint, while the layout may take another round trip.

**Fix.** A server counts ages only up to the cluster time at which most servers of shard 0, which stores the layout, last reported no later one. It applies the size limit only if F
other servers have done so within 10 s. A layout without a retention
keeps changes for one second, in which a new layout spreads.

**Failed attempt.** The first fix let any F other servers confirm the age limit too. An independent test of the feed cut off two of seven servers (F=1) while `--max-age` was raised: they
confirmed each other and expired the changes.

**Limit.** Servers that keep committing while they are cut off from shard 0 apply the size limit that they know. Waiting for shard 0 would fill their disks during its outage.
They cannot distinguish that outage from a partition in which the limit is raised, so a fix would have to refuse their commits or exceed the limit. `TestServersWithoutShard0ApplyNoStaleSizeLimit` is
expected to fail: a reader gets "cursor expired" for changes that were committed after the raise.

**Rejected.** Expiring nothing without a retention: `changes disable` must delete the log. Recording the time of `disable` in the layout: it does not cover raised limits.

**Test.** `TestServerWithAStaleLayoutExpiresNoChange`, with all three stale retentions, and `TestPartitionedServersDoNotConfirmAStaleRetention`.

**Cost.** Changes are deleted for their age up to one second per server of the cluster later, and not while most servers of shard 0 are unreachable. No format or message changes.
