# The write-ahead log

## Problem

Every commit waits for one sync on a majority of each replica set. A sync costs 100 to 300 us of CPU on the
development machine, far more than the protocol work that it covers, and 120 local servers share one disk. Recovery
must also tell a torn tail, which it drops, from damage to acknowledged data, which it must not.

## How to write

A small program ran N writers, each with its own file, doing one write and one `fdatasync` at a time for 0.4 s. The
modes alternated for three rounds. The machine (32 cores, ext4 on a virtual disk) had a load average near 55 from other
work, so only differences that held in all rounds count. Cells are the range of p50 latency, then of CPU per sync, in us.

| mode | 1 writer, 600 B | 5 writers, 600 B | 32 writers, 600 B | 32 writers, 16 kB |
|---|---|---|---|---|
| append to a growing file | 386-601; 182-230 | 742-972; 174-190 | 1,690-2,159; 140-167 | 2,732-3,679; 223-291 |
| overwrite zeros | 232-436; 137-182 | 554-718; 129-168 | 1,544-1,771; 147-168 | 1,371-1,525; 154-159 |
| overwrite zeros, `O_DIRECT` | 277-456; 124-196 | 459-690; 89-144 | 1,070-1,531; 105-135 | 1,248-1,616; 108-119 |
| the same with `O_DSYNC`, no `fdatasync` | 327-468; 130-199 | 528-647; 92-126 | 1,093-1,512; 96-126 | 1,161-1,405; 91-112 |

- Overwriting instead of appending halves the latency for 16 kB writes from 32 writers, and gains little for small
  writes at that concurrency. `fallocate` was not tried: it leaves unwritten extents, whose conversion is a metadata write too.
- `O_DIRECT` alone saves a quarter of the CPU with 32 writers, and nothing with one. It is on wherever the file system
  accepts it. The first version was buffered, on the guess that one copy into the page cache is negligible; the saving
  is as large for 600 B as for 16 kB, so the copy is not what costs.
- `O_DSYNC` is within the noise of `O_DIRECT`, and `vfs.FS` cannot open a file with it.
- In the whole server (`qgraph bench reassign --fleet tiny --server-cpus 2 --rate 1500`, three alternating pairs) the
  gain is below the noise of that machine: 2,642, 2,429 and 2,404 us of CPU per commit buffered, against 2,713, 2,072
  and 2,280 direct.

Zeroing a whole segment in advance would stall the log for 16 MiB of writes, or need a goroutine that the simulator
cannot have, and would give 120 idle servers 2 GB. Instead the write that crosses the end of the file carries more zeros:
the file's size again, between 16 KiB and 1 MiB. A new five-server cluster with 1,024 shards takes 0.55 MB per server.
Truncated segments are reused without a rename, since the header holds the segment's number.

## Torn tail or corruption

| rule | outcome |
|---|---|
| Stop at the first invalid record | Rejected: a flipped bit silently drops all later acknowledged batches. |
| Any valid record after an invalid one is corruption | Rejected: a power cut persists unsynced blocks in any order, so every server could declare corruption at once. |
| Each record names the last synced sequence | Chosen. Only a record that was written after the sync proves it. |

The last sync has no later record, so an idle log writes a mark. Searching for later records at every offset could match
an object's value, or a record of the file's previous use; a random salt per segment rules out both.

Two details are needed for correctness. A restart begins a new segment, because a valid record behind a torn one could
otherwise line up with new records and return. Recovery also rewrites the last unproven batches before it syncs them,
because after a failed sync Linux keeps the pages readable but marks them clean.

The crash test fails the file system at a random operation, 1,800 times, with or without losing random unsynced blocks,
and compares each replay with a model.

## Power cuts during direct writes

**Problem.** Two assumptions were wrong. Before Linux 6.7, ext4 does not sync the size of a file that an `RWF_DSYNC` write grows. And each
sync rewrote the last page, so a drive that garbles the page being written could lose earlier syncs, which looked like a torn tail. The
simulator missed both: it has no asynchronous writes, and its sectors are atomic. The audit cuts no power.

`TestPowerCutKeepsAcknowledgedDirectWrites` models such a disk, and cuts the power at every write.

- A growing write uses `fdatasync`. Comparing with the file's size was not enough: the test lost a batch after an unsynced mark had grown the file.
- Each write starts a new page. The padding is a record of a kind that older readers skip, so the format version stays. It holds a parity sector.
- Recovery repeats the last batches in its new segment, where it used to rewrite them in place.
- The successor mark is synced, so a spare file with a garbled header can be ignored.

**Cost.** A sync takes at least 4 KiB of log space: 3,000 small syncs a second fill about 700 MiB between checkpoints (computed). Three alternating
runs of `BenchmarkAppendSync` on an overloaded machine varied fivefold, and showed no difference beyond that.
