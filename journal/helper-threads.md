# Helper threads

This replaces the way in which [lanes](lanes.md) ran. A [polling helper](polling-helper.md) has since replaced the shared reads.

## Problem

Five saturated servers on 16 cores used five of them. Of a loop's time, socket writes took 28%, reading and decoding 14%, the leaders 28%, the followers' applying 12% and the front end 9%.

All figures are from `qgraph bench regional --groups --hot-uniform --pin-servers 0-15 --server-cpus 4`, with the driver on 12 other cores of a 32-core virtual machine. A temporary build
switched the design every 3 s within one run, and a cell has the last two seconds of each turn. The host was shared: one design varied by a third between runs, and by a fifth
within one. Other changes landed between the tables. So compare only within a row, and take differences under a tenth for noise. Cells are thousands of txn/s, and the p99 in ms.

## The old lanes, and a writer thread (79880ce2)

The loop forked the executors and went on, and a later iteration joined them. A goroutine took the writes after the first few of an iteration.

| in flight; goroutines x executors each | one thread | writer after 8 frames | lanes | lanes, writer after 3 frames |
|---|--:|--:|--:|--:|
| 384; 1 x 1 | 30-33; 35-38 | 30-34; 30-38 | 31-32; 27-29 | 32-33; 26-29 |
| 384; 3 x 2 | 30-31; 43-44 | 32; 35-38 | 35-36; 24-25 | 41-42; 22 |
| 1,024; 2 x 1 | 30-32; 141-161 | 32-33; 158-162 | 44; 67-70 | 49-51; 63-65 |

Timers showed why that is so little. A woken goroutine started 125 to 190 us later, and 300 to 1,200 us later while the host was busy. A fork lasted about as long as its tasks would have taken on the loop.
The loop meanwhile slept for a fifth of the time, or sent more and smaller frames. A commit visits an executor four times, and each visit waited for one fork to end and another to run. So in a closed loop the
latency ate the capacity, and with 256 in flight on a busy host the lanes gained nothing (27 against 24-27).

These did not help either. All were measured on that busy host, so a small gain would have been missed.

| attempt | result |
|---|---|
| Phase 2b on the loop, before the next fork | 24-25 against 27 with 256 in flight; 38-39 against 39-41 with 1,024 |
| Lanes that spin for 250 us | 24-26, for 440 us per commit instead of 290 |
| A thread of its own for the clients' sockets: reading, decoding, checking and writing | 24-26 with 256 in flight and 33-34 with 1,024, against 24-27 and 29-31 for one thread in other runs. With lanes, 16-18 and 37-39. |
| 15 servers on the 16 cores, as a bound for one loop per core with its own sockets and log | 33-36, at 330 us and 5.9 frames per commit. So that design was not built. |

## Helpers that share each iteration (kept)

The rule is that a late thread must delay nothing, and that no request may need more iterations than on one thread. The loop therefore publishes jobs and does them itself, while the helpers take what they can:
the reads of clients' sockets, the executors' inboxes, then the socket writes, and last the followers' applying. Only the last two overlap the next iteration. The first version of lanes had such a barrier too, and
gained a fifth, because its threads slept between the forks and the system calls stayed on the loop.

Before the reads were shared, with two helpers and 256 in flight:

| | one thread | writes only | all, no spinning | all, spinning 200 us | all, spinning 2 ms |
|---|--:|--:|--:|--:|--:|
| one executor per thread | 37-38; 19 | 36-37; 17-19 | 37-39; 15-16 | 43-48; 14-18 | **52-54; 12-14** |
| cores used | 5.0 | 9.3 | 8.1 | 13.4 | 14.7 |
| two executors per thread | 28-29; 26-30 | | 35; 17 | 39-43; 15-18 | 46-47; 13-15 |
| one helper | 35-36; 20-22 | 31-32; 22-25 | 32-34; 17-19 | 37-40; 20-23 | 43-47; 17-19 |

Sharing the reads took about a fifth off the loop's time for inputs. Its effect on the rate was within the noise. The final code, switching on by itself:

| | one thread | helpers | server CPU per commit, us |
|---|--:|--:|--:|
| 192 in flight | 27-32; 12-16 | 41-43; 10-11 | 162-182 and 355 |
| the same with `--tls` | 24-28; 15-20 | 35-41; 11-14 | 189-204 and 370-395 |
| `--fleet large` just after its load, 160 in flight, busy host | 14-15; 27-33 | 18-21; 17-22 | 380-390 and 650-710 |
| `--rate 20000`: p50 and p99 | 5.0-5.3; 20-25 | 2.7-4.1; 9-22 | 244 and 540-710 |

**The price is twice the CPU per commit,** because helpers spin for half their time. They start only while cores are idle, and `--cpus 2` has none. With 96 in flight they gained little (28-32 against 24-28).
Five servers with `--server-cpus 4` on only 8 cores committed 27,400 txn/s at a p99 of 52 ms, against 28,500 at 45 without helpers (one run each, before the start needed half a spare core).

The target of 76,000 at 11 ms is missed. With helpers, the loop spends a quarter of its time in or waiting for executors, a quarter in the front end, a fifth on inputs, 9% encoding frames and 7% starting syncs.
Of a median 4.3 ms, a commit waits about 1 ms for syncs. The driver needs 7 cores at 42,000 txn/s.

## Wrong guesses

- That a server can judge its helpers by their work alone. One that started first found little to do, because the others still limited the closed loop, and stopped before they started. So two of five ran at any time,
  for 8 cores and no gain. They now stay for 3 s.
- That the servers would start under the old rule of 35% idle cores. The first ones took those cores, and the slowest server sets the rate.
- That a server with 1,024 in flight sometimes fell to 100 iterations a second because spinning helpers held all of the runtime's processors. It happens with a fifth processor too, and the rate is then 32 to 42 instead of 47.
  Nearly all transactions wait at that server. The cause is unknown. Helpers yield every 400 us all the same, which had no measurable cost.

The followers' applying is now spread evenly over the flushes, and the sync starts before it. Neither was timed by itself.
