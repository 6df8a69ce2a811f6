# Slow clients blocked the others on the shares of memory

**Found by** a model-run test of the [shares of memory](memory-outside-the-budgets.md), before any release had them. Each share was a bound with a queue, and none considered how long a client holds its part.
Where isolation and the bound conflict, isolation now wins. All numbers are single runs on a busy machine, with a `--memory` of 256 MiB.

| trigger | before | after |
|---|---|---|
| One HTTP reader or watcher of 18 MB at 1 Mbit/s, or three paused uploads | Other calls of 40 kB were refused. | at most 30 ms |
| Three senders of 15 MB at 4 Mbit/s, or 12 to 30 paused within a frame of 1 MB | A healthy client's commits all had unknown outcomes. | no failure, at most 530 ms |
| 32 fast HTTP watchers of 4 MB | 15 of 146 got no first frame in 10 s. | 0 of 298, at most 2.2 s |
| Five followers of the feed at 1 Mbit/s, and a transaction of 15 MB | Other reads of 40 kB timed out. | no failure, at most 108 ms |

## HTTP

Calls of over 32 KiB had one queue, and the one that may exceed the limit counted against all others. There are now four size classes, each with a queue and a reserve.
A caller for which the server has waited 1 s moves its bytes to a separate limit of 256 MiB, which is what 65449ab had for all calls.

- Reserves on top of the limit failed `TestConcurrentReadsWaitForTheirMemory`, with 19 MiB of 17. They are now a part of it, so large HTTP/2 requests are refused at 110 MiB instead of 128 by default.
- Watches had no queue, and repeated dropped pages after a backoff. They now wait like calls.
- **Wrong guess: that all loads that hold bytes should come first.** New ones then entered through a smaller class and passed the waiters: 18 of 304 still timed out.

Two alternating runs of concurrent scans finished 253 and 261 with peaks of 233 and 226 MiB, against 270 and 276 with 228 and 240. Tests: `TestSlowReadersDoNotDelaySmallerReads`, `TestStalledUploadsDoNotDelaySmallerRequests`, `TestSlowCallersDoNotBlockLargeCalls` and `TestConcurrentLoadsWaitForTheirMemory`.

### Many slow readers: tried, and undone

A model-run test found that the queues let about 20 slow HTTP or gRPC readers delay healthy reads of several MB, which took 0.1 s at 68fca399. Each held its reservation for 1 s before it counted as slow,
about two fit at once, and a class's queue is FIFO, so each added 0.5 s. ddc1094c wrote a response in chunks of 1 MiB, and took its caller for slow as soon as one took more than its part of that second, and 100 ms.
So the same callers counted as slow, but up to ten times sooner.

| readers of 10 MB | a scan of 3 MB, before | after, median and longest | peak MiB, before and after |
|---|---|---|---|
| 20 with gRPC, at 16 Mbit/s, three alternating runs | 6.4 to 9.1 s; refusals in two runs | 0.2 to 1.9 s, and 4.0 s | 229 to 240, and 337 to 351 |
| 20 with gRPC, at 8 Mbit/s | 4.5 s, or refused | 0.1 and 3.1 s | 250 and 336 |
| 24 with JSON, at 16 Mbit/s, three alternating runs | 8.6 to 9.1 s, or refused | 1.4 to 3.4 s, and 4.7 s | 235 to 250, and 286 to 321 |
| 20 with JSON, at full speed | 2.3 s | 2.0 and 2.3 s | 227 and 236 |

The slow readers then all held their responses, so the server exceeded a `--memory` of 256 MiB by up to 37%; 68fca399 reached 524 to 597 MiB. A container would kill that server, which is worse than a delayed read, so the change is undone.
Both can hold only if a slow reader's response is not kept in memory, which needs a streamed or spilled encoding. Slow watchers have the same effect.
Not built: smallest first, because a scan's size is unknown while it waits; and newest first, which would starve the slow readers.
`TestManySlowReadersDoNotDelayALargeRead` is expected to fail.

### Long uploads

An HTTP/1 or WebSocket upload could wait for memory only in its first 10 s, so a slow one was refused by any later shortage. Only its waits now count towards those 10 s (`TestLongUploadWaitsForItsMemory`).

## Frames

One frame at a time could exceed the budget, for as long as its sender took. A frame whose sender has kept the server waiting for 1 s now queues separately, so one slow frame and one fast one may exceed it.
If the fast one turns slow and the budget has no room for it, the next waiter closes its connection. The server's own delays do not count.

- Closing every slow sender while another frame waits was not built: slow senders would evict each other, and none would finish.
- Spilling to disk was not built: it needs another bound, and writes on the event loop.
- With 30 paused senders, each still took 1 s to prove slow, and the healthy client timed out. Waiters are now ordered by how long their senders have taken so far, counted from the frame's first byte.

- **Wrong guess: that slow senders can take turns.** Ten of 15 MB at 16 Mbit/s finished 2 commits in 48 s, and evictions raised the peak to 395 MiB. Slow frames now have a further quarter of `--memory`, at most 128 MiB.

| those ten senders | their commits | a healthy client's commits of 3 MB | peak MiB |
|---|--:|---|--:|
| the former budget of 128 MiB | 17 | 33, and 7 refused | 293 |
| one queue | 2 | 4 unknown outcomes | 225 |
| two queues | 2 | 12, in up to 4.5 s | 395 |
| ... and that quarter | 20 | 29, and 7 refused | 277 |

**Cost.** 40 fast senders of 15 MB peaked at 282 MiB instead of 254, with 21 commits instead of 14.
Tests: `TestSlowFramesDoNotDelayFastOnes`, `TestSlowFramesWithinTheirLimitArriveConcurrently` and `TestPausedFrameDoesNotBlockAnother`.

## Results

A full output budget deferred every result of over 16 KiB. That is undone for a client without a backlog (`TestFullOutputBudgetEvictsOnlyStalledClients`). 120 slow readers peak at 223 MiB, against 221.

## Still open

- Each slow HTTP or gRPC watcher holds its bytes for 1 s. Beside 20 that read 5 MB at 1 MiB/s, a fast watch of that size waits 7 s instead of 0.3 s: `TestManySlowWatchersDoNotDelayALargeWatch`.
- About 20 slow readers [delay other large reads](#many-slow-readers-tried-and-undone) at 256 MiB.
- Each slow client can hold one result, whatever their number: `TestFirstResultsOfSlowReadersStayWithinTheOutputBudget`.
- Slow HTTP callers can exceed a small `--memory`: `TestSlowCallersStayWithinTheirShareOfMemory`. Beyond their 256 MiB, they block calls of their size class.
- The shares add up. Large HTTP scans, watches, views and commits together reached 327 to 409 MiB, before these changes.
