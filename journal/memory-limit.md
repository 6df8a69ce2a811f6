# Keeping resident memory within `--memory`

**Problem.** Servers with `--memory 8GiB` reached 10 GiB, 256MiB reached 268, and 64MiB reached 88.

## Causes

The Go heap's limit was 90% of `--memory`, and three things lay outside it:

- In a build with cgo, Pebble allocates its block cache, an eighth of `--memory`, with `calloc`.
- The executable has 31 MiB resident.
- Huge pages were requested for all of `--memory`, and the kernel may refill the parts of a huge page that the runtime has released. This cause is reasoned, not measured.

Now 48 MiB are set aside first, the caches are sized from the rest, and the heap gets 90% of what the block cache leaves. Huge pages cover two thirds
of the heap's limit. A controller that reads the resident size and lowers the limit was considered, and was not needed.

`qgraph bench reassign` with data larger than the cache, in a build with cgo:

| `--memory` | objects | set aside | peak resident MiB |
|---|--:|--:|--:|
| 128MiB | 427,000 | 36 MiB | 127 to 132 in six runs |
| 128MiB | 427,000 | 48 MiB | 116, 110, 112, on a busy machine at a quarter of the rate |
| 256MiB | 1,027,000 | 36 MiB | 228 to 235 in six runs |
| 256MiB, a throttled server that catches up on 300 MiB | | 36 MiB | 142 |
| 1GiB, one server | 2,027,000 | 48 MiB | 925 |
| 8GiB, one server, only the load step | 10,027,000 | 36 MiB | 6,173 |

**64MiB is still missed.** With 1,024 shards the live heap alone is about 20 MiB. A heap limit of 22 MiB gave a peak of 74 MiB, with 39% of the CPU in the
collector, so the heap's limit is never below 58 MiB. The limit holds from 128MiB.

## What grows at a steady load

`qgraph bench soak` creates and deletes objects with new keys and idempotency keys, so its live data keeps its size. Three servers with 512MiB:

- Resident memory rose until the cache was full, after 6 minutes, and reached 551 MiB after 18. The cache held deletions and idempotency records, which
  are hardly ever read again. They now leave it after their checkpoint.
- Each deletion also stored a deletion of the object's counters. A shard now knows that it has never had a counter, and then neither writes nor reads any.
- Scans over Pebble's tombstones were the first suspect. They took 2% of the CPU after 17 minutes.

With those changes, 48 minutes at 600 txn/s, on a machine whose load average varied between 40 and 180:

| until minute | 4 | 12 | 20 | 28 | 36 | 44 | 48 |
|---|--:|--:|--:|--:|--:|--:|--:|
| p50, ms | 13 | 9 | 11 | 7 | 32 | 37 | 8 |
| cache, MiB | 18 | 18 | 40 | 18 | 18 | 33 | 18 |
| resident, MiB | 283 | 306 | 364 | 368 | 373 | 444 | 453 |

Latency ended no higher than it began, and the cache was level. **Resident memory was not**, although it stayed within the limit. Pebble's block cache and the tables of
subscriptions and changed keys fill up to their bounds. The cache's hash tables were a third of the live heap, and never shrank after a burst. They do now, but the run was not repeated.

## Reads of Pebble and the event loop

Workers do every read, but they share the processors with the loop. Letting them yield after each read gained nothing. With 256MiB, two threads and 4,000 txn/s, the p99 was 15, 23
and 19 ms, against 16, 12 and 29 without it. It was reverted. The files were in the kernel's page cache, so reads of a real disk remain unmeasured.
