# Wake-ups, frames, syncs and disk bytes per commit

## Problem

With locality a commit touches 1.2 shards instead of 4, but cost nearly as much CPU as in 141b739. T13 asks for a third of that
release's CPU and disk bytes, and for an idle server at 1% of a core.

Unless stated, figures are from `qgraph bench regional --groups --hot-uniform` on an otherwise idle virtual machine of 32 cores. A temporary build
changed one setting every 2 or 3 s within one run, so a cell is one sample of 1 or 2 s, and differences under a tenth are noise.
"T13" is `--servers 20 --latency 0.5ms --rate 5000`.

## Roofline

An unbatched reassignment needs 2.3 responses, and on each of 1.2 shards two `Accept` frames, two replies and three syncs. The one in ten that changes
depot adds about 1.5 frames. That is 8.6 frames and 3.6 syncs. Each ends in a wake-up, and injected delay adds a timer's wake-up to each frame.
At 250 commits a second per leader, hardly any two share one.

Profiles on a busy machine gave about 25 us to send a frame, 10 to read it, 100 to start a sync and 20 per wake-up, and 300 us per commit to the state
machine with cold caches. The sum, 1.4 ms, is what T13 measures. So a third of 2.36 ms needs batching, which at this rate means waiting.

A commit's entries have 2.2 KB, so five replicas write 11 KB, and each sync pads to a page. Until a server's first checkpoint lets it reuse
segments, it writes each byte twice, because the file is first extended with zeros.

## Phase 2a to a quorum

[The first attempt](phase-2a-fan-out.md) saved 2%, because commits on four shards kept every link and disk busy anyway. Now a leader sends at once to its
first two successors in the layout, which therefore have the best logs at a failover. Ballot confirmations ping the same two.

| | all four followers | first two successors | the two neighbours on the ring |
|---|--:|--:|--:|
| T13: CPU per commit, us; p99, ms | 1,467; 16.6 | 1,262; 16.3 | 1,261; 16.2 |
| T13: KB to disk, with the zeros | 42.5 | 36.4 | 37.0 |
| one client on five servers: p50, ms; CPU | 1.17; 1,611 | 1.01; 1,066 | |
| the same with `--call` | 1.24; 1,683 | 1.29; 1,630 | |
| 120 servers, 512 in flight: txn/s | 17,964 | 18,153 | 17,242 |
| 20 servers, 256 in flight, no delay: txn/s | 35,036; 35,636 | 30,622; 31,234 | 31,452 |

The neighbours would halve the busy links, but gained nothing, and would have put a dead server's leadership on two servers. So disjoint replica sets
and one log per set, which have the same aim, were not built.

The loss on 20 busy servers remained with the spreading described below: 5 to 23% in eight of nine pairs, also on a RAM disk, at the same p99 and CPU.
Commit c6664c6 therefore sent to all once a server's syncs covered four `Accept` messages on average. It was reverted: on five servers that shared four cores of a
loaded machine it made no difference (4,587 to 5,051 txn/s with it, 4,514 to 5,193 without), and in the simulator a bulk job then raised the p99 from 6.75 to 13.57 ms,
just over its limit. It was not timed on 20 servers, where the loss remains.

After a warm-up of 62 s, when the log reuses its segments, two samples each:

| T13 | CPU per commit, us | KB to disk | p50, p99 in ms |
|---|--:|--:|--:|
| 141b739, in its first seconds, on another machine | 2,355 | 43.4, with the zeros | 10.2, 20 |
| all four followers | 1,393; 1,432 | 21.5; 21.4 | 5.9, 15 |
| **first two successors** | 1,204; 1,260 | 18.9; 19.0 | 5.9, 15 |

So T13 is missed.

Three mistakes:

- The first version sent to all after twice the usual latency, with no margin. On a busy machine that was about 4.7 `Accept` frames per commit instead of 3.
  The margin is now 3 ms.
- The version that first landed never chose a quorum: it asked whether the leader's link to itself was responsive, and that link never hears a reply.
  One whole series of measurements compared the old behaviour with itself. A test that counts log batches found it.
- Sending all shards' deferred entries in one tick was a burst that delayed commits. The table above still has it. In the simulator at a quarter
  of capacity, spreading it over the period's five ticks lowered the p99 from 12 to between 6.3 and 7.2 ms.

## Pacing

120 servers, `--latency 0.5ms --concurrency 512`. The two groups ran on different machines.

| interval between iterations | txn/s | p99, ms |
|---|--:|--:|
| none | 14,599 | 114-129 |
| [the old rule](flush-pacing.md): up to 8 ms, and 21 ms between syncs | 15,839 | 98-103 |
| 1 ms | 18,016 | 76 |
| 1 ms, and 4 ms between syncs | 19,300 | 70-74 |
| 2 ms | 16,927 | 77-78 |
| | | |
| none | 16,438 | 94-101 |
| 0.5 ms | 18,774 | 69-76 |
| 1 ms | 18,153 | 69-71 |
| 1 ms, and 4 ms between syncs | 18,610 | 69-71 |
| up to 1 ms while the thread waits for a core longer than it runs | 17,606 | 73-76 |

The old rule wanted four frames per interval, so at these rates it chose either no pacing or several milliseconds. The last row is the new rule, with a limit
of 0.5 ms. The pacing of syncs (3 to 7%) and the scaling by traffic are deleted, which leaves 3 constants of 10. A single client on an overloaded machine
can now be paced too, by at most 0.5 ms per hop.

Always waiting 0.5 ms would lower T13's CPU from 1,262 to 1,036 us, and raise its p99 from 16 to 20 ms. The p99 matters more.

## An idle server

Ten idle servers with injected delay, on a heavily loaded machine, one run each:

| | share of a core | context switches a second |
|---|--:|--:|
| ticks every 10 ms, pings every 50 ms | 7.8% | 843 |
| ticks every 250 ms, and the loop parks in the runtime's poller | 3.4% | 427 |
| one end of a link pings, and the prefaulter sleeps 500 ms | 2.4% | 298 |

On an otherwise idle machine, 19 of 20 servers then used 0.67 to 1.18% of a core, with a median of 0.9%. The other used 4.4%.

Parking is needed because the runtime's monitor thread polls about 60 times after each system call of over 10 ms. The rest is pings, the
controller's poll of every server each second, and the gossip of revocations and functions. The leader of shard 0 reads the layout each second, so it is never idle.

## What did not help

| attempt | result |
|---|---|
| Parking a busy loop too, so that goroutines it wakes run on its thread | T13: 1,660 us instead of 1,262. One client with `--call`: 1.19 ms instead of 1.29. |
| Compressing log batches with S2 (commit 073d976, reverted by the next) | 12 KB per commit instead of 22 on 20 busy servers, and 15 to 18 instead of 19 in T13, for 2 to 6% more CPU there. The guess was that 750 MB/s limited those servers, but neither this nor a RAM disk made them faster. |
| `runtime.goyield` after each iteration instead of `Gosched` after each tick | 0 to 8% less CPU. Too little for a link to the runtime's internals. |

## One client

Its p50 is 1.0 ms against a target of 0.7. A commit has 2.3 round trips to the leader and one to the followers, and three servers sync on one virtual disk that takes
0.15 ms for each in turn. With the 50 to 100 us per wake-up that [an earlier trace](single-client-latency.md) found, that sums to about 1 ms. No new trace was taken.

## A fault of the primary quorum

A leader at its limit of log memory dropped entries that it had not yet sent to the followers outside the primary quorum. They caught up
by a checkpoint, and fell behind again at the next trim. About one simulator seed in 3,000 never converged. Trimming now keeps those entries.
