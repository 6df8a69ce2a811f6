# A function with its caller's rights fetched data before it checked them

**Found by** a model-run test of the connectors; the referents by the review that followed. The release 65449ab has all of it.

**Showed as**

- whole objects of a forbidden prefix, from `Scan` in a function that also updates a contended object: 2,592 of 5,042 calls;
- the fields of a forbidden index, in the error of a query;
- a stored salary, by bisection in 17 calls: the results of a forbidden query counted towards the function's read limit, so the call
  failed with `too_large` exactly if the range had a result.

**Cause.** The call worker's session may read every key, and the transaction checked the caller's rights on each path separately.
The check of a scan was in the request, which a lock grant's page replaces. That of a query used the prefix in the response. The
prefetch of a traversal and the referents of a read had none: their objects were never returned, but were charged.

**Fix.**

| operation | the check |
|---|---|
| scan | at the start of `Scan`, before the scan is recorded for a lock request |
| query, count, sum | the request has the caller's prefixes (`ReadRights`), and the front end compiles it as it would for that caller |
| traversal | each level is checked before its prefetch; the request has the prefixes too, and the front end stops at the first forbidden key, as for a client |
| read | a restricted run requests no referents |

`ReadRights` goes only from a worker to its own server, so it needs no cluster version. A restricted session ignores it.

**Rejected without a trial.** A check of the query's response before it is charged leaves the errors, and only the front end knows an
index's prefix. Filtering a traversal's response in the worker leaves the response's size limit, which counts forbidden objects.

**Read and left unchanged.** Objects of a grant, of the cache and of a sequence are returned only after the check of their key, and are
charged only then. A member of a batch whose read fails runs again alone, so no error that another member has caused reaches its caller.

**Cost.** A function without a call right needs one more request for a dependent read that a referent would have served. That is
a read of another shard than the call's. It was not timed. Functions with a call right are unchanged.

**Tests.** `TestForbiddenScanGetsNoPageOfAGrant` and `TestTraversalFromAForbiddenKeySendsNoRequest` in `internal/client/txn`, and
`TestErrorsOfARestrictedFunctionRevealNoForbiddenObject`
in the simulator.

**Times.** The median of a restricted function's sequential calls in ms, in three alternate runs on a loaded machine with three servers.
The runs differ more than the versions do.

| the function | before | after |
|---|---|---|
| increments one object | 4.3, 3.6, 7.3 | 3.4, 3.7, 5.1 |
| scans 5 objects | 5.2, 3.7, 7.2 | 4.8, 4.6, 5.8 |
| scans 500 | 9.8, 8.5, 10.8 | 9.9, 8.4, 11.1 |
| queries 5 | 5.3, 3.6, 6.4 | 4.4, 4.2, 6.1 |
| queries 500 | 10.2, 10.5, 11.8 | 11.1, 10.3, 13.0 |
| traverses 5 | 3.9, 3.0, 5.1 | 4.0, 2.6, 4.5 |
| traverses 500 | 7.5, 6.7, 8.5 | 6.6, 8.0, 9.1 |
