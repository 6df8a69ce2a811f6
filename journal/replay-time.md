# The time of a replay, and memory after the cache's rewrite

## Problem

Five servers with `--memory 3GiB` loaded the large fleet, ran 55 s at 31,400 txn/s, and were killed. One then had 772 MB of log, with up to 2.3 million votes. Its replay took 28 s on four quiet cores and 40 s on two,
and peaked at 3,454 MiB. When all five restarted on a busy machine, the last replay ended after 44 s, but they were ready only after 69 s. There were four causes:

- About a million bases of deltas were read one by one: 38% of the CPU.
- Each read had a new goroutine, whose stack grew through Pebble's calls: 18%.
- The cache had a quarter of `--memory` during the replay, and the last process had used half.
- The first sample of the heap took the replayed cache for other memory, which lowered its limit to the floor. The cache was then full, and refused writes until the first checkpoint ended.
  That checkpoint paused at every step, because its schedule advanced with new writes. Any sudden fall of the limit could do the same to a running server.

## Options

| option | verdict |
|---|---|
| A checkpoint that is due by replay work | Not built. One checkpoint of this fleet costs a server about 7 s of CPU, estimated from [the cache's figures](cache-arena.md). Halving the replay would double that in every minute, for a rare event. `--checkpoint-interval` offers it. |
| Sorting each window's loads | Not built. A window has about one key in 150, so they would share no block. |
| Scanning the store before every replay | Not built. A short log would pay for the whole cache. |
| **Each load pays for scanning 16 KiB of its partition** | Built. That takes about as long as the load, so a useless scan at most doubles the cost. It stops at three quarters of the cache. |

The reads also share their goroutines, the replay gets the whole cache, and a checkpoint ends halfway to a full cache. The changes were not timed apart.

| the same directory, four quiet cores, in this order | replay, s | CPU, s | peak MiB |
|---|--:|--:|--:|
| after | 12.2 | 16.2 | 2,971 |
| before | 28.4 | 43.5 | 3,454 |
| after | 10.8 | 14.4 | 2,948 |

All five were then ready within a second of the last replay. What remains is mostly applying the entries on one thread, so the time still grows with the rate. Replaying on all executors was not tried.
`TestCheckpointIsDueBeforeAReplayWouldTakeFiveSeconds` is expected to fail. It runs the schedule of checkpoints with these rates, and times no replay.

## Memory

The reused memory of log entries lived for 0.9 s whatever its size, and was 57 MB during a load with `--memory 384MiB`. Each generation now has at most a 64th of `--memory`, and later entries use the heap.
Requests in progress and unsynced entries follow `--memory` too. A request is admitted while its budget is not used up, so that one of the largest size does not starve beside a small budget.
Scaling the queue of the event loop was reverted: one large frame then refused all others.

Builds with cgo, on a busy machine, one run each. Peak resident MiB of the largest of five servers:

| | `--memory` | before | after |
|---|--:|--:|--:|
| loading 0.9 million objects (before) and 1.3 million (after) | 384 | 339 to 356 | 343 |
| then 64 clients with commits of 500 objects | 384 | 352 | 376 |
| loading 1.8 million, then 500 clients with views, while a wiped server receives 1,024 shards | 1,024 | | 940 |
| 16 clients with commits of 8 MB, empty cache | 384 | 491 | 511 |
| the same with a full cache | 384 | 769 | 679 |
| | 1,024 | | 1,319 |

The peak of 459 MiB that had been seen in a load did not recur, with or without the change. **Concurrent large commits still exceed the limit**, as they did at commit 0fde991 (491 MiB with an empty cache), and more of them now get `ErrOverloaded`.
Each server admits its own, but every replica holds all of them, as a frame, an undecided vote, and twice more in a checkpoint. A bound needs a budget for the undecided votes of a server's replicas.
