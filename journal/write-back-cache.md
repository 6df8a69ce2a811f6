# A write-back cache, or plain Pebble

**Problem.** A reassignment applies 20 writes across its replicas. Pebble has a memtable and a block cache of its own, so a
second cache, with its eviction and its frozen checkpoints, has to earn its code.

**Built** (commit e0263d3, reverted by the next). Applied writes went to Pebble at once, in one unsynced batch at a time on a
worker, and left memory when that returned. Every other read was a `Get` on a worker. Pebble got the cache's memory: 3/8 of
the limit for blocks instead of 1/8, and memtables of 1/16 instead of 1/64. Checkpoints stayed, to save the replicas' state.
The simulator's seeds passed. One contention scenario failed its limit on attempts per commit, with 4.02; the cause was not examined.

`qgraph bench reassign --concurrency 512`, for 10 s on the small fleet and for 15 s with `--fleet large --server-memory 192MiB`
on the others. Five servers and the driver shared one 8-core virtual machine whose speed drifts; three runs each in turn.
The files fitted in the kernel's page cache.

| objects (values), memory | design | txn/s, thousands | p99 ms | server CPU per commit, us | peak memory, MiB |
|---|---|--:|--:|--:|--:|
| 227,000 (45 MB), 3 GiB | **cache** | 12.4, 12.8, 13.5 | 106, 98, 97 | 373, 362, 339 | 547 |
| | plain | 6.8, 6.8, 8.5 | 185, 189, 148 | 819, 797, 657 | 961 |
| 2,270,000 (454 MB), 192 MiB | **cache** | 5.4, 4.6, 3.7 | 241, 303, 342 | 1,158, 1,276, 1,594 | 194 |
| | plain | 3.5, 3.3, 3.4 | 319, 332, 344 | 1,835, 1,872, 1,807 | 193 |
| 4,270,000 (854 MB), 192 MiB | **cache** | 4.7, 3.1, 3.0 | 255, 389, 381 | 1,364, 2,014, 2,210 | 194 |
| | plain | 2.9, 2.5, 3.3 | 317, 494, 291 | 2,246, 2,481, 2,019 | 204 |

Loading was no faster with either: 112,000 to 146,000 objects/s for the larger fleets.

The guess was that plain Pebble would draw level once the data no longer fits, and it nearly did. The cache halved the CPU on the
small fleet and saved a quarter on the middle one. On the largest it saved a sixth on average, within the machine's drift, and lost
the third pair.

Either way, a commit costs two to six times the CPU when the data does not fit.

**Choice.** The write-back cache.
