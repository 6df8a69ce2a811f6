# One failed transaction made healthy moved objects unavailable

**Found by** an independent test of the core.

**Showed as** `ErrUnavailable` for an object on a healthy shard, for the rest of an outage of its directory shard, after one transaction had also touched an unavailable object.

**Cause.** After `ErrUnavailable` a client dropped the locations of all objects of the run, in case one named a shard that its object had left. Only the directory could tell them again.

**Fix.** The failure names its shard, and both clients drop only the locations that name it.

An independent test of the fix found two more paths. A call dropped its key's location after any `ErrUnavailable`, and now follows the same rule. The TypeScript
client changes its server after such a failure, and kept its locations in the connection's cache. A new connection now copies them.

**Tests.** `TestFailedTransactionKeepsLocationsOnHealthyShards` in the simulator.
`TestCallKeepsItsLocationIfAnotherShardIsUnavailable` in `internal/client/txn`, and "the locations of moved objects outlast a connection" in `clients/typescript/test/scripted.test.ts`.
