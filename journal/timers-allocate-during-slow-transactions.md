# A slow transaction allocated more than a fast one

- **Found by** the CI, on an overloaded machine.
- **Symptom:** `TestAllocationsPerTransaction/fetched` counted 13.1 allocations per transaction, with a limit of 12. A quiet machine gives 11.1.
- **Cause:** two timers of package `connpool` allocated per unit of time, so a transaction's count grew with its latency. The failure detector copied the list of connections at each tick, every 25 ms while a call is pending. The timer for overdue acknowledgements was created anew every 750 ms. At 200 ms per transaction, a memory profile showed 5.2 and 0.5 allocations per transaction for them.
- **Wrong guesses:** the client's admission and its windows, dialing, and direct connections. None was among the profile's 30 largest entries. The copy is older than the windows: add44365 has it too.
- **Fix:** the detector reuses its copy, and a connection resets one timer. The order of events is the same. The test's limits and workload have not changed.
- **Measured** with 80 busy loops on four cores, and the test at nice 5, three runs each: 14.4, 14.9 and 15.8 allocations before the fix, and three passes after it.
- **Not changed:** `requestReportLocked` still copies the list at each tick while a ping is late. It was not among those entries.
- **Tests:** `TestTickDoesNotAllocate` and `TestAcknowledgementsReuseOneTimer`.
