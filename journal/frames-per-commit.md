# Frames per commit on 120 servers

Unless stated, a figure is from `qgraph bench reassign --servers 120 --fleet large --latency 0.5ms` with all processes on one
virtual machine of 32 cores, in runs of 3 to 6 s. The host took up to a sixth of the CPU in some runs, so single runs that differ by less than a fifth are noise.

## Where the frames came from

An instrumented build charged each frame to its most urgent message. 20 cores, `--hot-fraction 0`, 20 clients, one second of one run each.
The second column has the first three changes below, and a higher rate, which batches better by itself.

| frames per commit | 8372233, 6,100 txn/s | after, 9,200 txn/s |
|---|--:|--:|
| `Accept` | 13.1 | 5.3 |
| `Accepted` | 5.1 | 0.2 |
| reads and their replies | 6.0 | 5.1 |
| `Prepare`, vote, `Decide`, forwarding | 10.3 | 9.7 |
| watermarks | 6.7 | 0.2 |
| `Answer`, `Acknowledge` | 1.7 | 0.8 |
| invalidations | 0.9 | 0.6 |
| pings and their replies | 0.8 | 1.7 |
| all | 44.6 | 23.6 |

The kernel sent about 2.5 TCP segments per frame, because on a sparse link no reply comes in time to carry the acknowledgement. Of the CPU, sends took 22%,
reads and `epoll` 8%, the node about 23%, the Go scheduler and its monitor thread 10%, and the pacer's reading of `schedstat` 2.8%.

An idle cluster uses 5 cores, and still does. Half of the event loops' time is sending pings and going to sleep, a fifth is the tick.

## What was kept

**Watermarks spread by gossip.** Every leader asked every other server for watermarks three times a second: 40,000 frames a second at any
load. Now a server sends its changes to one other server every 50 ms, at distances 1, 2, 4 and so on, which takes 1,600. The queries remain
for a watermark that is late, and for servers of the previous release.

**`Answer` and `Acknowledge` wait 150 ms** for a batch instead of 25. Invalidations keep 25 ms, since a client notices their delay. This and the gossip were
timed only together, in a prototype that deferred all three by 100 ms: with 1,500 in flight, 6,080 and 7,737 txn/s became 11,005.

**A ring.** In three overlapping replica sets, a server had 12 followers and 12 leaders. Now its followers are its four neighbours on a ring, who are
also its leaders. So three times as many entries share a frame, and an `Accepted` nearly always rides on an `Accept`. The idea was tested with one
disjoint replica set per server, which has the same four links: 33 frames became 27, and on 30 separate machines the p50 fell from 60 to 45 ms (one run each).
Disjoint sets were not chosen, because on 15 servers a commit would often touch them all and find no outside coordinator.

The ring keeps the share of triple failures that stop a shard (0.26%). Its cost is that a rebuild has 4 sources instead of 12, so the busiest sends about
10.6 replicas instead of 4.1 (computed), and that a dead server's leadership goes to four servers. Rebalancing does not restore the ring.

**The pacer keeps `schedstat` open**, instead of opening it twice per sample. Not timed by itself.

**Pacing spares a hot object.** An interval of 8 ms at the leader, and another at the coordinator, capped the hottest depot. Direct commits now share one
coordinator, and both servers run at least eight iterations per turn. 30 servers on 8 cores, `--rate 2500 --hot-fraction 0.2`: the hot p99 was
1,729 and 2,753 ms without the exemption, and 573 and 1,020 with it.

**A long waiter is rerun before its turn.** After that change most runs at 12,000 txn/s still had a hot p99 of seconds, but one had 184 ms: the queue has two
stable states. After 2 s in the queue a transaction's trucks have often changed, so it wastes its turn and those of its dependents, and the queue stays long.
Now the leader answers *stale* to such a read 16 positions before its turn. The rerun is as old as the first run, so it returns to the front with fresh reads.

| | without | with |
|---|--:|--:|
| `--rate 13000`: hot p99, ms | 3,473; 3,523; 4,358 | 594; 420; 1,843 |
| the same: p99, ms | 680; 259; 721 | 303; 137; 461 |
| simulator, 600 clients on one depot: txn/s | 241 | 303 |

## What did not help

| attempt | result |
|---|---|
| Relaying all but replication through 2 or 4 hubs (a prototype on the links' relays) | 28 frames instead of 33, but 10,900 txn/s instead of 10,000 to 14,000. With one replica set per server, 18 to 21 frames and 2,900 to 9,000 txn/s instead of 15,000. Presumably the hubs, which get no more CPU than any other process, were the limit. A paused hub would also stall healthy shards. |
| A grid of relays | Not built. It doubles the messages on 2,520 links, which at 3 ms intervals computes to 18 frames instead of 20. |
| `ppoll` and `io_uring_enter` as raw system calls, with and without the tick's `Gosched` | 1,887 to 2,033 us per commit against 1,941 to 2,037, and no better latency. |
| Reno instead of BBR | No difference, on loopback or between machines. |
| The kernel's default acknowledgement delay | 3 to 10% fewer segments between machines, and a p50 of 100 ms instead of 112. It needs the 200 ms retransmission timeout, which [loss](transport.md) rules out. |
| A pacer gain of 3 or 6 instead of 16 | No consistent difference. |
| A fixed 3 ms, with syncs 9 ms apart (20 cores, 7,000 txn/s) | p50 64 to 78 ms instead of 113 to 132, but a fixed interval costs an idle cluster latency, and a lower gain did not reproduce it. A better signal than the run-queue delay may. |
| Longer scheduler slices for paced loops (`sched_setattr`) | Hot p99 2.1 to 2.2 s against 2.7 to 3.2 s, before the rerun of long waiters. Too little for its complexity. |
| 24 dependent votes instead of 8 | Hot p99 623 to 1,524 ms against 795 to 2,048 at 14,000 txn/s: within the noise. |

Thirty separate machines of 2 cores were a poor model: their user-space tunnels took more CPU than the servers, and the round trip was 6 ms at 4,000 txn/s.
Faster Paxos Commit was therefore still not measured on separate machines.

## Result

8372233 against 9fab815, alternately, with `--shipments 500000`. The latter also has the other work of that time on the client, the log and the node.

| | 8372233 | 9fab815 |
|---|--:|--:|
| `--concurrency 600`: txn/s | 5,514; 5,787; 8,110 | 9,835; 9,525; 11,593 |
| frames per commit | 57; 54; 51 | 39; 39; 40 |
| `--concurrency 4000 --hot-fraction 0`: txn/s | 19,364; 17,232; 24,053 | 28,313; 35,863; 39,105 |
| p99, ms | 465; 489; 346 | 315; 246; 228 |
| `--rate 4000`: p50, ms | 71; 93; 62 | 55; 19; 20 |
| p99, ms | 155; 182; 164 | 117; 31; 29 |

T4 is still missed. The 15 frames of reads, `Prepare`, votes and `Decide` go between arbitrary pairs of servers and hardly batch. On a full machine each hop
takes about 4 ms, and the hottest depot's turn about 7 ms, which saturates it at about 13,000 txn/s overall.
