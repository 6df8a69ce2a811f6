# A full log on a slow disk

**Problem.** A leader refused every `Prepare` while its unsynced log, its cache or its change buffer was full. A client retries that refusal a few times, with short pauses.
With syncs of 250 or 500 ms, those retries met the same full buffer, and `TestLeadershipStaysWhenEveryDiskIsVerySlow` got `ErrOverloaded` long before its timeout.

| option | failed runs, at both latencies | |
|---|--:|---|
| Refuse at once | 8 of 160 | |
| Larger buffers in the test | 0 of 80 seeds | It eased the test, and was undone. |
| Wait like any other request, for up to 2 s | 0 of 160 | A fast disk with a stalled checkpoint would no longer refuse quickly. |
| **Wait for up to four of the server's recent syncs** | 0 of 320 | With syncs of up to 2.5 ms, the refusal comes at the next tick or the one after. |

A waiting `Prepare` is evaluated again at each tick, and counts against the shard's limit of waiting requests. Other multiples than four were not tried, nor were real slow disks.
