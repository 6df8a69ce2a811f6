# A helper that polls, and stalls of spinning threads

This continues [helper threads](helper-threads.md). [The figures](commit-path-figures.md) have the result against PostgreSQL.

## Problem

With 192 in flight on the large fleet, five servers committed 32,000 to 34,000 txn/s at a p50 of 5 ms and a p99 of 14 to 16. With 96 in flight the p99 was still 13 ms.
On the same machine, a prototype with the same messages and syncs, one thread per server and no other feature committed 94,000 at a p99 of 3.9 ms.

A temporary build timed each phase of the event loop, each hop of a frame, and each stall. It is not in this history. All figures are of `qgraph bench regional --hot-uniform` on five servers
with 16 cores and `--cpus 4`, in single runs of 3 to 15 s. One setting varies by about 10% between runs. Runs in which the host withheld the cores are left out; they were about a third.

| the loop's us per commit, 192 in flight | inputs | tick | front end | executors | sends | sync | applying and its join | waiting | txn/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| large fleet, no helpers | 36 | 10 | 21 | 56 | 54 | 12 | 26 | 5 | 22,400 |
| large fleet, helpers as before | 30 | 5 | 25 | 45 | 13 | 10 | 10 | 5 | 34,000 |
| small fleet, helpers as before | 29 | 5 | 22 | 43 | 12 | 9 | 9 | 10 | 35,000 |
| small fleet, a polling helper | 7 | 3 | 22 | 45 | 12 | 0 | 12 | 11 | 42,500 |

So the loops were saturated, and the run was not bound by latency as we had assumed. Sharing the reads had saved 6 us of 36, because the loop waited for them.
And 85 to 92% of the slowest hundredth overlapped an iteration of over 2.5 ms. Some server was in one for 15% of the time, most often while it waited for a helper.

## Changes

One helper now owns the sockets' input and the log, and passes frames to the loop through its queues. Small fleet, 192 in flight, one cluster, in this order:

| | txn/s | p99, ms | iterations over 2.5 ms, in 3 s |
|---|--:|--:|--:|
| the loop reads, and helpers yield their processor every 400 us | 36,200 | 15.2 | 84 |
| a polling helper | 30,600 | 21.1 | 141 |
| ... and no `runtime.Gosched` | 43,800 | 14.1 | 80 |
| **... and `sched_yield` in each idle round of spinning** | **43,800** | **10.6** | **6** |
| no `sched_yield`, and each thread pinned to a core | 38,000 | 22.1 | 115 |

The stalls lasted about one time slice of the kernel, and pinning did not end them. So we take them for threads that waited behind a spinning one.
A helper still yields its processor to a task that the loop has started: `Call` did 29,500 a second with regular yields, and 26,000 without.

| further change | without | with |
|---|--:|--:|
| The loop polls if the helper has not for 200 us. Large fleet, 128 in flight, `--cpus 4`: txn/s; p99 | 31,100; 14.1 and 35,000; 9.8 | 31,800; 10.2 and 37,000; 7.7 |
| ... `--cpus 3` | 20,500; 19.5 and 21,200; 19.3 | 22,800; 15.7 and 25,000; 15.6 |
| A client defers its writes only from 32 waiting calls per processor, instead of 32. Delay of a write; txn/s, on 12 cores | 87 us; 42,300 | 19 us; 47,300 |
| ... on 6 cores | 66 us; 47,300 | 15 us; 46,200 |
| [Hints from local replicas](location-hints.md#a-client-without-hints). Large fleet: redirects per commit; transfers among the slowest hundredth | 0.12; 44% | 0.01; 20% |

The two rows of the client's writes had deferral off altogether. The pairs of the first two rows ran in the order shown, on clusters that were getting faster after their load.

## No gain, or too little

| attempt | result |
|---|---|
| One executor for the followed shards, and one or two for the led ones | Small fleet: 45,300 and 47,500 against 42,300 and 42,500. Large fleet, medians of nine runs: 34,800 against 32,200. The clusters differed, and the ranges overlap. It would need another division of each executor's budgets. |
| ... and the followers forked before the front end runs | The loop spent 48 us on executors and 9 to 14 on the join, as before. The host was contended. |
| Applying in the same task as the inbox | The join's 12 us moved into the task: 42,400 against 42,300. |
| Forking from 2 inputs instead of 16 | 36,000 against 37,000 to 40,700. |
| The polling helper takes no executor's task | 29,700 to 34,800 against 26,300 to 34,400. |
| One helper | 41,000 at 235 us per commit on the small fleet, against 45,000 at 315. On the large fleet, 22,000 against 33,000. |

Not built:

- **Reads served by the polling helper,** from the leader's cache. That would take about 25 us off the loop, but bypass admission, intents and the marking of hot objects.
- **Overlapping log writes.** A batch waits 210 to 340 us for the previous sync, and 340 to 480 us for its own. The five servers share one virtual disk, which serves 12,000 syncs a second one at a time.
- **Helpers that sleep.** Without spinning they had [gained nothing](helper-threads.md).

## What remains

The loop has 90 us per commit on the small fleet, which bounds five servers at 55,000 txn/s. Five times PostgreSQL needs under 60. The prototype's user time is 13 us in all, and qgraph's about 115.
No part of that is large: a `Prepare` takes 12 us, a read 7, the leader's applying 9, the followers' 18 and the front end 16.

A transaction visits a loop five times. Per hop it waits 50 to 90 us for the polling helper, 120 us for the loop, and 230 us for a client's goroutine to read its socket.
On the large fleet, a loop still stalls about five times a second: preempted by another thread, in a page fault, or moved to another thread. Checkpoints did not stand out.

One client's slowest hundredth is a third transfers. A transfer's commit takes 1.7 to 2 times as long as another, probably because its three votes reach a server at different times, and need two syncs in turn.
Without transfers the p99 was 1.8 ms, and with them 2.8 to 6.3, in runs on a shared machine whose host took more time from the slower ones.
