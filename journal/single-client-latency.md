# One client's latency

## Problem

One client's reassignment on five servers took 2.0 ms at the median, with a sync of 0.2 ms and a loopback round trip of
16 us. The target is half of PostgreSQL's 1.5 ms.

Temporary tracing wrote each wake-up, send, write and sync of all six processes to shared memory. A transaction of 2.6 ms,
on a virtual machine whose host was busy:

| step | us |
|---|--:|
| two round trips for reads | 600 |
| client to coordinator, to the leaders, to the acceptors | 450 |
| the event loop wakes the log writer's goroutine | 120-200 |
| five servers write and sync at once | 750 |
| a second sync, for the votes that had just missed the first | 250 |
| acceptors to leaders, to the coordinator, to the client | 350 |

No step was computation. Each hop cost 50 to 100 us, most of it the wake-up of an idle virtual CPU. The floor is ten hops
of about 10 us and the third fastest of five simultaneous syncs: 0.3 ms on a quiet host.

## Each change

`qgraph bench reassign --concurrency 1 --clients 1`, 8 cores for all processes, a quiet host, three runs of 2 s in turn.
The second group has `--fleet tiny` and a faster client, so compare within a group.

| | p50, ms | server CPU per commit, us | syncs |
|---|--:|--:|--:|
| a goroutine syncs | 1.07, 1.05, 1.05 | 2,160-2,270 | 9.5-10.2 |
| the loop starts the sync through io_uring | 0.78, 0.80, 0.80 | 1,090-1,190 | 9.5-10.2 |
| the same, after the flush's sends (kept) | 0.77, 0.81, 0.81 | 1,140-1,240 | 9.9-10.0 |
| and spins for 50 us before each sleep | 0.71, 0.71, 0.71 | 1,930-2,040 | 9.2-9.9 |
| and spins for 500 us | 0.55, 0.55, 0.55 | 2,830-3,000 | 10.0-10.4 |
| | | | |
| io_uring | 0.71, 0.69, 0.71 | 960-1,110 | 9.1-9.8 |
| and waits for siblings | 0.61, 0.59, 0.60 | 850-910 | 5.2-5.4 |
| and spins, without that wait | 0.50, 0.50, 0.50 | 2,640-2,770 | 10.0-10.2 |
| **both** | 0.41, 0.39, 0.40 | 2,100-2,220 | 5.5-5.6 |

On an idle 32-core machine, where wake-ups and the disk are slower, p50 went from 2.17, 2.02 and 1.98 ms to 0.97, 1.09 and
1.00, and the server CPU per commit from 3.6-4.0 to 4.9-5.3 ms. That includes the client's improvements, and misses the target.

## Starting the sync on the loop

A small program had five threads sync 4 KiB at the same instant. The third finished after:

| call | us, three runs | |
|---|--:|---|
| `pwrite` and `fdatasync` | 475, 525, 497 | |
| `pwritev2` with `RWF_DSYNC` | 412, 500, 475 | the disk has no FUA, so this is still two requests |
| Linux AIO with `RWF_DSYNC` | 288, 363, 333 | rejected, see below |

On another machine AIO gave 306, 283 and 319, io_uring 261, 336 and 342, and `fdatasync` 368, 343 and 293.

**AIO delays failover.** A killed process with an AIO context closed its descriptors after 55 ms instead of 0.4 ms, and peers
learn of a kill from the closed socket. With io_uring it took 0.6 ms.

The ring has one write in progress. It is 130 lines, because the Go libraries for io_uring bring their own goroutines or reach
into the runtime. The goroutine remains for what would block or take long: a new segment, truncation, batches above 256 KiB,
and systems without io_uring, such as Docker's default seccomp profile.

`RWF_DSYNC` makes only its own bytes durable. A sync mark is written without a sync, so one that crosses a page boundary could
have hidden every later batch from replay. The sync after such a mark is a full one.

At 10,000 txn/s on 8 cores, p50 fell from 3.46, 3.25 and 3.34 ms to 2.08, 2.11 and 2.13, and to 2.00, 1.98 and 2.05 with the sync
after the sends; p99 from 9.8-11.3 to 7.2-7.9. The loop now measures `qgraph_log_sync_seconds`, so it includes the rest of a long
iteration or pause.

On a slower 8-core machine, two runs each, against the same code with every sync on the goroutine:

| | goroutine | io_uring |
|---|--:|--:|
| five servers, 512 in flight, `--hot-uniform`: txn/s | 15,880, 16,551 | 20,870, 19,830 |
| 15 servers, the same | 7,198, 8,392 | 10,289, 9,450 |
| 15 servers, 2,000 txn/s: p50 / p99 in ms | 23 / 86, 21 / 73 | 12 / 47, 10 / 49 |

With 16 cores for five saturated servers, the difference was within the noise.

## Waiting for siblings

A [fixed delay](io-path.md) before each sync had cost loaded servers up to 16%. A vote names its participants, so a server knows
how many more it will log for the attempt. It waits for exactly those, for at most 300 us, and not at all with more than eight
accepts to sync. In a large cluster a server rarely has two shards of an attempt, and then does not wait.

| two runs each | without | with |
|---|--:|--:|
| 1,000 txn/s: p50, p99 in ms; syncs | 0.96, 1.7-2.1; 7.6 | 0.87, 1.8-2.8; 5.0 |
| 4,000 txn/s | 1.21, 3.0-3.6; 4.5 | 1.13, 3.9; 3.5 |
| one hot depot, txn/s | 4,369, 4,255 | 4,516, 4,334 |

The higher p99 was not examined; these runs were short, and their tails were [page faults](tail-latency.md).

Overlapping syncs were not built. Each would need pages of its own, and the virtual disk serves one request at a time.

## Spinning

Spinning at all times raised the CPU per commit at 2,000 txn/s from 1.7 to 2.6-2.9 ms, with no gain in p99 (two runs on a noisy
machine). It pays where latency is throughput: for a program that runs one transaction after the other. The loop therefore
spins only while nine attempts in ten begin after the previous one's sync and within 3 ms of it. Poisson arrivals overlap or leave
gaps at every rate; at 1,000 and 4,000 txn/s the CPU per commit did not rise. `--busy-poll=false` turns it off.

The spin calls `sched_yield`, and backs off when that takes long. With six processes on three cores, p50 still fell from 0.66 to
0.42 ms, and p99 rose from 2.0 to 2.3-3.1.

## What remains

Of the 390 us of one traced transaction, the sync is 180, the ten hops 170, and waking the client for the answer 45.

## With a warm cache, and no busy poll

`bench regional --groups --clients 1 --concurrency 1` on a quiet machine, three runs of 1 s each. The rows are from different builds and machines.

| | requests per commit | p50, ms | p99, ms |
|---|--:|--:|--:|
| a new client | 2.3 | 1.25, 1.28, 1.10 | 3.1, 3.3, 3.1 |
| `--warm-cache` | about 1.2 | 0.93, 0.94, 0.83 | 2.0, 2.1, 1.8 |

A caller that reads the socket itself was not built. It would save the reader's handoff, which I estimate at 2% of this latency.
