# The cost and the pace of checkpoints

## Problem

Checkpoints and compactions took 28 us per commit on the small fleet, and 209 on the large one. They ran at full speed on up to three threads per server, and 30% of the slowest
transactions overlapped one. A checkpoint also built a list of all its keys and values on the heap.

## Write less often

A checkpoint's cost is proportional to the distinct changed objects, so on large data only a longer interval makes it cheaper per commit. The log's limit was a quarter of `--memory`, at most 1 GiB.
It now grows to eight times the changes, up to four times that limit. A small data set keeps its short log. The interval of one minute is unchanged.

This lengthens a restart after a crash. A server of the large fleet that was killed after 40 s at about 9,000 txn/s recovered in 11 s, on a machine with a load average of 46.
The replay can take about as long as applying a minute and a half of commits; `--checkpoint-interval` bounds it.

## Pebble's settings

One cache and store in a test process with two threads, on a busy machine, one run each. After loading 1.2 million of the fleet's values, 12 checkpoints of 600,000 random updates. CPU includes compactions.

| | us per mutation | bytes compacted per mutation | us per `Get` | disk, MB |
|---|--:|--:|--:|--:|
| before | 7.74 | 303 | 21.2 | 416 |
| writes of 128 KiB instead of 4 | 6.34 | 303 | 17.0 | 398 |
| and `L0CompactionThreshold` 8 instead of 4 | 3.95 | 120 | 19.8 | 500 |
| the same with 12 | 3.25 | 91 | 18.6 | 619 |
| 8, without compression | 3.07 | 166 | 18.9 | 717 |
| 8, blocks of 8 KiB instead of 4 | 3.31 | 119 | 16.7 | 387 |
| 8, blocks of 16 KiB in level 0 | 3.25 | 110 | 19.3 | 495 |
| 8, blocks of 16 KiB everywhere | 2.86 | 114 | 22.3 | 517 |

The disk column depends on how many checkpoints level 0 held at the end. Blocks matter because Pebble hands each one to another goroutine. The choice is a threshold of 8, with 16 KiB in level 0
and 8 KiB below, where most reads of a large store end. Compression stays, since disk writes delay the log's syncs. Value separation was not tried: it needs a newer format, and the values are small.

A blind load, 32 checkpoints of 400,000 new random keys without a pause:

| | us per mutation | bytes compacted per mutation | seconds |
|---|--:|--:|--:|
| before | 4.35 | 390 | 76 |
| the choice above | 3.03 | 397 | 66 |
| and `LBaseMaxBytes` of 1 GiB instead of 256 MiB | 2.53 | 255 | 63 |

The higher threshold left a large range deletion uncompacted in an idle store, which a test found. A store under 2 GiB now compacts a deletion of a quarter of its size at once.

## Pace

A thread of low priority was rejected without a trial. It would hold a Go processor, and a partition's mutex, while it waits for a core, and so delay the collector's pauses and the event loop.

Instead, whoever writes tables pauses after each 0.5 ms of work. A checkpoint pauses only while it is ahead of a schedule that ends halfway to the next, and never if an install, a repair or a request waits for it.
A compaction pauses until Pebble permits a second one, which is its sign of a backlog. A slow checkpoint must not delay transfers or the change log, so only the ingestion holds the store's mutex now.
The gain of the pauses alone was not measured.

The changes are sorted and written one partition at a time, straight from the cache.
