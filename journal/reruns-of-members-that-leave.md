# Updates that left their batches ran 55 times each

- **Found by** an independent test of the core, on real servers.
- **Symptom.** 64 workers appended to a log under a hot object, and each stored the previous entry's version. They committed 110 a second with 55 runs per commit; 141b739 committed 420.
- **Cause.** A member [leaves its batch](provisional-versions.md) if it uses a version that the commit would replace. So only the first member committed, and the other 63 ran again in the next batch. Leaving
  did not count as a failed grant, so they never ran alone.
- **Fix,** in Go and TypeScript. A transaction that has left two batches runs alone, which gave 475 commits a second (one run). An independent test of that fix used functions of 5 ms, of which each
  still ran three times under the lock. So a writer that leaves for a version now runs alone at once.
- **Rejected.** Doing so for every member would serialize the losers of one compare-and-set, which all finish in the next batch.
- **Overload.** The estimate of the wait omitted the second run, so refusals came at the deadline. With 170 a second and functions of 5 ms, 53 committed; 141b739 commits 130.
  [The fixes for overlapping updates](collapse-of-overlapping-updates.md) made `TestOverloadOfUpdatesThatCannotShareABatchIsRefusedEarly` pass.
- **Tests.** `TestUpdatesThatCannotShareABatchRunAFewTimes`, and "updates that cannot share a batch run a few times each" in `clients/typescript/test/transactions.test.ts`.
