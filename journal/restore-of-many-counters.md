# An intact backup with many counters could not be restored

**Found by** an independent test of the operator's tools, on 141b739.

**Showed as** endless elections while 1,000 objects of one tag, with 256 counters each, were restored.

**Cause.** A batch's adds were not bounded, and the leader's count of counter names was quadratic in a transaction's adds.

**Fix.** The [bounds of requests](request-bounds.md) had removed the cause: a leader checks the counters of one object at a time, and a batch's size counts each add.
The case then passed in 15 s. The loader now also [halves a batch](import-batch-too-large.md) that a server refuses as too large.

**Test.** `TestObjectsWithTheMostCountersAreImportedAndRestored` in `test/e2e`.
