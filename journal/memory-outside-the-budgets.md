# Replays, calls and readers exceed `--memory` (open)

**Found by** model-run tests of 65449ab, whose numbers these are. None was attempted.

| trigger | resident, of `--memory` | cause | next idea |
|---|---|---|---|
| A restart replays small changes of large objects, with the feed on | 1.8 to 5 GiB of 256 MiB | A replay expands deltas without a limit (`mayExpand`), buffers expired changes too, and writes no segment. Changes make no checkpoint due. | Skip expired changes, and write segments during the replay. |
| 1,400 calls wait after reading 1 MB | 1.8 GiB of 512 MiB | A call's budget counts only its argument, but `waitForChange` keeps the bodies. | Keep only keys and versions. |
| 1,400 calls queue for a hot object of 500 kB | 1.3 GiB of 512 MiB | They wait for the lock with their bodies and writes. | Charge those bytes. |
| A new schema is checked on large objects that violate it | 465 of 256 MiB | 16 cursors each build the library's whole tree of errors. | Bound the bytes that are checked at once. |
| 120 clients read over slow links | 688 of 256 MiB | Each may have 8 MiB unsent, with no sum for the server. | One budget of unsent bytes. |
| 200 concurrent HTTP scans | 1 GiB of 256 MiB | The gateway's budget is a fixed 256 MiB, and omits copies and JSON. | Derive it from `--memory`. |

Under a hard limit the first would probably be a crash loop; no run had one.

**Test.** `TestReplayBuffersABoundedAmountOfChanges` shows the first: 19 MB are buffered for a log of 1.2 MB. The others have none.
