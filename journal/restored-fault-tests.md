# The weaker fault tests, revisited

[The review](changed-fault-tests.md#still-weaker) listed eleven. [Another model has checked](checked-tests-and-cases.md) these changes.

| test | now |
|---|---|
| The simulator's `expectCommit` | **Restored.** It no longer retries `ErrOverloaded`. The whole suite passed once without the retry, so the two failures were fixed meanwhile. |
| The simulator's limits of transfers | **Restored.** `TestTransfersOf64KibibytesPerSecondUnderRandomFaults` runs 75 seeds. The limit is in the link, so other batches wait too. |
| The simulator's bound of F | **Restored** by the transfer of changes before a replica votes: a lost disk no longer counts for longer. A damaged change log does, which is a new fault. |
| The overload runs' limit on sockets | **Restored** for all servers but the one with the most sockets, which is compared with the baseline's controller. |
| TypeScript's "a batch hides no member's violation" | **Restored in the simulator,** with the Go client: `TestSimultaneousUpdatesOfAnIndexedObjectEndWithinTheDefaultTimeout` has the 400 updates and the 10 s. |
| `TestOverloadedHotObjectKeepsItsGoodputAndSparesColdTransactions` | Its subtest `total` demands the 1,500 commits again. It is **expected to fail,** and a known issue. |
| `TestDeferredForgetRestartsTheIntactShards` | Unchanged: it makes the strict demand, is expected to fail, and is a known issue. |
| The chaos runs with `-long` | Unchanged. The strict demand is in the simulator, and its failing case is a known issue. |
| The dispatch board's test | Unchanged. Asserting once that two windows are equal would be a limit on the wall-clock lag of a watch. |
| A cut-off server may run an older version of a function | **Not restored.** It is the documented promise. The strict version would stop calls on healthy shards. |
| `TestDeletedValuesLeaveEveryFile` | **Not restored.** A `MANIFEST` keeps a table's first and last key until the second restart, as documented. |
