# Preparing the log's files in advance

## Problem

A sync that grows its file needs `fdatasync` on a goroutine instead of one write through io_uring, and carries up to 1 MiB of zeros. A trace showed
a tenth of the syncs on that path, with a p50 of 2.4 ms and a p99 of 16, against 0.8 and 4.9. Truncation also deleted files between two syncs.
A log grows until its first checkpoint, after every erasure, and whenever the load rises, so this is worst at the start of a peak.

## Options

`bench regional --groups --hot-uniform --rate 15000`, five servers on 16 cores of a quiet machine, 10 s after 5 s of warm-up. Each row alternated four times with its own parent.

| | p99 ms, parent | p99 ms | server CPU us, parent | server CPU us |
|---|--:|--:|--:|--:|
| Zeros through the page cache, with a sync per 256 KiB | 21.8 (19.7-23.8) | 18.8 (15.9-19.6) | 304-310 | 329-332 |
| **Direct writes of 256 KiB, and one sync** | 21.8 (18.8-22.1) | **16.2** (14.8-19.8) | 302-307 | 307-316 |

Both rows include two smaller changes that were not measured alone: a background goroutine deletes the files, and batches of up to 1 MiB instead of 256 KiB stay on io_uring.

The first version synced each chunk, on the guess that a sync of the log would otherwise flush all of them. Its 64 journal commits per file cost more than that.

A file is prepared once the present segment is half full and has no spare. So an idle server still takes under a megabyte, which was the reason
not to preallocate in [the first design](write-ahead-log.md). Writes of 256 KiB or more ask for none, because a bulk load would write every block twice.

## What failed

A prepared file was first named after the segment that asked for it. Recovery writes a successor mark into the old segment, which asked again, and the new
file replaced the live segment of that name. The crash test found the loss in 3 of 60 seeds before the change left the working tree. The name is now one that the directory does not have.

## Not built

Starting a segment still takes two extra syncs, for its header and for its predecessor's mark. Both order writes that recovery depends on.
