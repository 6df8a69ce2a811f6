# One failed transaction made healthy moved objects unavailable

**Found by** an independent test of the core.

**Showed as** `ErrUnavailable` for an object on a healthy shard, for the rest of an outage of its directory shard, after one transaction had also touched an unavailable object.

**Cause.** After `ErrUnavailable` a client dropped the locations of all objects of the run, in case one named a shard that its object had left. Only the directory could tell them again.

**Fix.** The failure names its shard, and both clients drop only the locations that name it.

**Test.** `TestFailedTransactionKeepsLocationsOnHealthyShards` in the simulator. The TypeScript change has no test of its own.
