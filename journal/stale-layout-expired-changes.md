# A server with a stale layout expired retained changes

**Found by** reading the change feed's code, and reproduced in the simulator.

**Symptom.** A server was down during `changes enable`, and caught up before it learned the layout. Once it led a shard, cursors within the retention failed with "cursor expired".
The same happened if `--max-age` or `--max-size` was raised while it was down.

**Cause.** Each tick enforced the retention of the server's own layout, and a layout without one expired everything. Expiry is final, and one batch from a peer can bring both the current
cluster time and a checkpoint, while the layout may take another round trip.

**Fix.** A server counts ages only up to the cluster time at which F other servers last reported no later layout, and applies the size limit only within 10 s of that time. A layout without a retention
keeps changes for one second, in which a new layout spreads.

**Rejected.** Expiring nothing without a retention: `changes disable` must delete the log. Recording the time of `disable` in the layout: it does not cover raised limits.

**Test.** `TestServerWithAStaleLayoutExpiresNoChange`, with all three stale retentions.

**Cost.** Changes are deleted up to a few seconds later, and not while a server hears fewer than F others. No format or message changes.
