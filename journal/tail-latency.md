# What the slowest percent waits for

## Problem

On five servers p99 was three to six times the median. Temporary tracing recorded every iteration, sync, garbage collection and
checkpoint of every process, and a script counted which of them overlapped the slowest 1% of transactions.

The suspects were the bursts of deferred decisions, followers' applying, the log's growth and the backoff after conflicts.
None of them mattered much. Figures are from `qgraph bench reassign --rate N` on 8 cores, unless stated.

## The first access to a huge page

Every slow transaction overlapped an iteration of 8 to 10 ms, and such iterations had page faults. The heap uses huge pages,
and a virtual machine's host supplies each in 512 faults of its own. A goroutine now faults them in ahead of the allocator.

| three runs each in turn | p99 at 2,000 txn/s, ms | at 10,000 |
|---|--:|--:|
| before | 5.9, 5.8, 6.1 | 11.1, 13.0, 11.3 |
| 32 MiB ahead | 2.5, 2.5, 2.4 | 8.8, 14.0, 9.0 |

Latency then still peaked once in 50 ms, which looked like the deferred decisions. It was the prefaulter's own period: while it
clears a page, for 4.5 ms, nothing else runs on its core, and the syncs of all servers stalled together. The likely reason is that the kernel
completes them on a thread that is bound to one core. Faulting up to the collector's goal at once lowered p99 at 8,000 txn/s from 5.8 to 4.3 ms
(one run each), by doing more of it during the load. The headroom is now ten seconds of growth, up to that goal.

The cost is memory that the heap has not reached yet: 20 to 50 MiB per server in these runs, and 70 MiB in short runs of 15 servers. The faults end when the heap stops growing.

## The log writer's goroutine

At 10,000 txn/s, 78% of the slow transactions overlapped a batch that waited over 3 ms for its sync to start. The loop now
[starts syncs itself](single-client-latency.md): p99 went from 10.9, 9.8 and 11.3 ms to 7.4, 7.2 and 7.9.

## Five checkpoints at once

The interval between checkpoints differed between servers, but the size limits did not, and the servers of a replica set log the same
bytes. At 20,000 txn/s all five began in the same millisecond. That second had a p99 of 79 ms and 89% of the run's slow
transactions; other seconds had 8 to 23 ms. Each server now lowers its limits by up to a quarter.

## Goroutines behind the loop

With data larger than the cache, collections overlapped 85% of the slow transactions, and yet no iteration was long. A goroutine that
the loop starts for a store read waits in the loop's run queue until an idle processor takes it. During a collection the idle processors
mark instead, and look only at the global queue. The read then waited for the loop's next tick, and so did lanes. The loop now yields
if such a goroutine has not started within 300 us.

Three servers, a million shipments, 256 MiB and two threads each, 1,000 txn/s, three runs in turn:

| | p99, ms | p99.9 | p90 during collections |
|---|--:|--:|--:|
| without | 14.3, 11.7, 9.8 | 27.5, 20.0, 20.2 | 19.5, 14.5, 16.1 |
| with | 8.9, 9.3, 8.8 | 13.3, 15.2, 13.6 | 9.4, 10.5, 9.4 |

With five servers of four threads, on a crowded or noisy machine, the gain was lost in the noise: p99 111, 60 and 41 ms against 98, 55 and 70
without it on 8 cores, and 25 and 20 against 16 and 26 on 16.

## Together

An idle 32-core machine, three runs of 5 s in turn. They include changes to the client and the shards, and predate the last two sections.

| txn/s | p50 before | after | p99 before | after |
|--:|--:|--:|--:|--:|
| 2,000 | 3.6, 3.3, 3.5 | 3.0, 3.3, 3.3 | 18.4, 9.0, 11.3 | 6.7, 7.4, 7.4 |
| 10,000 | 9.4, 4.8, 4.9 | 4.0, 4.5, 4.3 | 65, 25, 26 | 12.8, 14.7, 14.1 |
| 20,000 | 44, 9.0, 8.4 | 9.5, 11.6, 9.7 | overloaded, 33, 40 | 23, 28, 24 |

## What did not help

| attempt | result |
|---|---|
| Growing the log by 128 KiB instead of 1 MiB | A growing sync took 0.35 instead of 0.62 ms, and there were five times as many. p99 4.13 against 4.16 ms. |
| No pacing | The same at 2,000 and 10,000 txn/s: the pacer was idle. |
| Four threads per server instead of two | Collections took 8 instead of 15 ms, and the loop no longer lost its processor to one for 2 to 3 ms. p99 4.0 against 4.2 ms. |
| Yielding or sleeping every 300 us of a checkpoint (20 cores, one run each) | p99 during checkpoints was 1.3 times that outside them without it, 1.3 with yields, and 1.2 with sleeps, which made checkpoints four times as long. |

## What remains

A collection takes 15 to 20 ms on the small fleet and doubles the latency meanwhile. On five servers one is in progress 1 to 2.5% of the
time, so it sets p99. With data larger than the cache it takes 30 to 90 ms, 5% of the time, and overlaps nearly all slow transactions.
The cache's items are separate allocations, which every collection visits.
