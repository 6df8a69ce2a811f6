# The cache's items in segments

## Problem

With 2.27 million objects and `--memory 3GiB`, a commit cost 614 us, of which Pebble took 209. The cache was a quarter of `--memory`, and full. It could not simply
grow: each item was an allocation with a pointer in its slot and in the list of changes, and every collection marked them all.

The fleet takes 1.14 GB of cache, 500 bytes for each value of 200. The rest is keys, references, clocks, and a forwarding record for each object in a group.

## Options

| option | verdict |
|---|---|
| bigcache, freecache | Read, not built. They evict whatever is oldest, so they cannot hold changes until a checkpoint, and they have no frozen view for it. |
| Size classes with free lists, outside the heap | Not built. Executors would share the lists. Pages must be emptied to change class. Worst, a freed item is reused while lock state, cursors or a checkpoint still refer to it, so every holder of a value needs a rule. |
| **A log of segments per partition, on the heap** | Built. |

A segment is a plain byte slice of up to 256 KiB, and a slot has a segment number and an offset. A write overwrites its item if it fits, and otherwise appends.
The cleaner takes the oldest segment of all partitions, moves what stays, and drops it. That is both eviction, with a second chance, and compaction, so no memory is
tied to a size. The collector frees a dropped segment once nobody refers to it. No memory is reused, so there is nothing to poison, and the contract of `Get` did not change.

The price is that a kept value keeps its whole segment alive. Only cursors keep many for long, so they copy theirs before the cleaner drops a segment, and the copies count as cache.
Replay at first did not run the cleaner, so replaced items piled up; a test now checks that.

Two features were offered and not wanted. Lock state stayed out of the slot, because a small table of the locked keys stays in the processor's cache and also covers absent keys.
Deltas are not queued in the cache or merged by Pebble, because the change log needs whole values when an entry is applied.

## How much memory

The other limits add up to nearly half of `--memory`, but are rarely all in use. A fixed share would either waste that or break the limit. So once a second the cache gets the heap's limit,
less what else was live at the last collection, less headroom. With 3 GiB, one server's cache reached 1.64 GB, and the peak resident memory was 2,369 MiB.

The first version never went below the old quarter. With `--memory 384MiB`, the benchmark's load step has about 150 MB of requests and buffers alive, and one server then peaked at 459 MiB
(407 before the rewrite). The floor is now an eighth of the heap. The cache then shrinks to 36 MB, but the live heap still stays near its limit during that load: `Limits.RequestBytes` does not follow `--memory`.

## Results

`qgraph bench regional --groups --hot-uniform --fleet large`, five servers on 8 cores. Others used the machine, so shares of the profile are more reliable than times.

"Before" is commit b35fc68, and "after" adds only this change and [that of the checkpoints](checkpoint-cost.md), without deltas. One run each, of 55 s and 20 s. The two changes were not timed apart;
a run of the first version, before Pebble was tuned, gave 18,200 txn/s at 310 us.

| `--memory` | | load, objects/s | txn/s | p99, ms | us per commit | of which Pebble | collector | KB to disk | peak MiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 3GiB | before | 84,000 | 11,400 | 103 | 630 | 219 | 21 | 26.5 | 2,492 |
| | after | 110,000 | 21,100 | 33 | 263 | 27 | 3 | 17.6 | 2,375 |
| 768MiB, about a third fits | before | 50,000 | 6,600 | 154 | 1,166 | | | 53.9 | 682 |
| | after | 101,000 | 12,200 | 105 | 599 | | | 26.7 | 734 |

What remains of Pebble is mostly one checkpoint a minute, whose cost per commit falls as the rate rises. The files fitted in the kernel's page cache.

Huge pages cover two thirds of the heap. Covering all of it changed nothing (227 and 228 us per commit, one run each), so the guess that page walks cause the cache's misses was wrong or
the host's pages are small anyway. Those misses remain: about 7% of the CPU, for 25 lookups per commit.
