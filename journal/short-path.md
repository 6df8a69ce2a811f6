# The short path on separate machines

These runs measured `bench regional --fleet large` (2.27 million objects) while the short path was being built. Servers had 4 cores,
and their traffic passed through user-space tunnels, with a round trip of several milliseconds under load. Each figure is one run of 8 to 30 s.

## Referents

A read may return the objects on its shard that its result refers to, for the labels that the client's transactions have been following.
That saves the round trip for the shipment. The leader cannot know which of a truck's shipments the client will choose, so it sends all.

| 20 servers, no hot depots | with referents | without |
|---|--:|--:|
| p50 at 20,000 txn/s, ms | 36, 38 | 43, 41 |
| p99 at 20,000 txn/s, ms | 108, 119 | 130, 122 |
| commits a second of 48,000 offered | 39,700 | 45,700 |
| KB that servers send per commit (141b739: 19) | 35 | 14 |

So referents gain 5 ms below saturation, and cost 13% of the throughput at it. A server now sends at most 256 of them per tick.
Below that rate every read gets them, and near saturation few do.

## Selected referents

The limit per tick took the round trip back exactly when it mattered, and 15 of 16 referents were still unused. A client now scores each pair
of a label and a position among the references with that label, on one transaction in 16. A referent that the transaction later reads from the same shard earns 16,
and each costs 1. The read names the positions with a positive score. That covers a queue's head, a single reference and a random element of a short list,
and gives up on a random element of a long one. The scores do not depend on what was requested, so the client needs no exploration, and the server no limit per tick.

Five servers and four clients, per commit, one run each:

| | requests | KB that servers send |
|---|--:|--:|
| all referents with a followed label, without the limit per tick | 2.09 | 27.6 |
| selected by position | 2.10 | 11.2 |

About 9 KB of the rest is replication: the four objects have 2 KB with their references. A leader sends only referents that are in its memory,
so after a restart the same run took 3.03 requests until the shipments had been read once. Positions count from the start of the list, so a program that takes the last
element gets all positions at which its lists usually end.

## Against 141b739 on 20 servers

| offered | 141b739: p50 and p99, ms | short path |
|---|--:|--:|
| 6,000 txn/s, Zipf | 30 and 2,343; 341 misses | 24 and 74; no miss |
| 20,000 txn/s, no hot depots | 66 and 143 | 36 and 108 to 127 |
| 20,000 txn/s, Zipf | 66; 2.0% missed | 50 and 1,556; 0.4% missed |

## The first runs on 120 servers

Commit 513dffd, 40,000 reassignments a second, equally hot depots unless stated. Placement settled at 1.13 shards per commit in about 70 s.

| beside the reassignments | p50 ms | p99 ms | hot p99 ms | misses |
|---|--:|--:|--:|--:|
| 6,000 views a second | 34, 36 | 168, 181 | 881, 1,507 | 0, 8 |
| 30,000 watchers | 30 | 116 | 741 | 0 |
| both | 45 | 700 | missed | 1,046 (0.09%), all hot |
| both, Zipf, from 61 of the 64 drivers | 41 | 2,572 | missed | 10,314 (0.9%), all hot |

- A wrong guess: the first runs used 16 drivers of 8 cores, and the latency was blamed on the servers. The drivers' tunnels were
  saturated. 64 drivers of 3 cores removed that.
- A hot depot's batch holds its lock for a round trip to the client, and the 64 clients' requests cannot share a batch.
  Anything that lengthens the round trip therefore shows first on the hot depots.
- Every traversal subscribed to all its objects, although other clients overwrote them before they were read again: 10.5
  invalidations per commit. Traversals now follow the [same sampling](client-cache.md) as updates.
- Views raise the moves from 900 to 5,200 a second. One reassignment in ten crosses depots, and a view then finds the
  shipment on the old depot's shard.

## After prefetching for locks

Commit e66f294, with [prefetching](lock-prefetch.md) and sampled traversals: the whole peak, in this order, 25 s each. The hosts were contended.
The drivers' virtual CPUs lost 1 to 43% of their running time, and three servers reported themselves as degraded.

| hot depots | referents | p50 ms | p99 ms | hot p99 ms | view p99 ms | misses |
|---|---|--:|--:|--:|--:|--:|
| equal | yes | 45 | 307 | 477 | 218 | 307, all refused by one driver's own client |
| equal | no | 44 | 171 | 745 | 116 | 34, all hot |
| Zipf | yes | 39 | 2,359 | missed | 272 | 6,795 (0.7%) |
| equal | yes | 35 | 146 | 258 | 103 | 0 |
| equal | no | 36 | 139 | 561 | 94 | 2, all hot |

In the first run another driver's watchers could not start, so it offered 39,375 a second. Referents do not change the p50 at this size.
The hot p99 was lower with them in both pairs.

## With location hints and the primary quorum

The whole peak on 120 machines, 30 s per run. [Earlier figures](earlier-figures.md#7f7a50ca) has the later runs of this series.

| commit | hot depots | p50 ms | p99 ms | misses |
|---|---|--:|--:|---|
| 4705c8d | equal | 19 | 70 | 674, all on one driver |
| 4705c8d | equal | 20 | 115 | 642, of which 614 on one driver |
| e8e2113 | equal, four runs | 19 to 21 | 77 to 96 | 0 |

In the first run, one driver had two thirds of its hot transactions refused, at a constant rate. A server refused a lock request if three of the client's round trips
exceeded its timeout, and only a grant updated the client's estimate. So one long stall could lock a client out of all hot objects for good. That cause was found by
reading; the driver's estimate was not recorded. The estimate now counts for at most half of the timeout. No simulated client had stalled for that long and then kept its deadline.

Noticed and not explained:

- Shards per commit rose from 1.12 to 1.17 over the 15 minutes, and were 1.20 with `Call`.
- `Call` with Zipf missed 0.11%, nearly all on hot depots, and costs more server CPU than plain code.
- The final check read 7,000 to 13,000 objects a second for the first 12% of the fleet, and 114,000 afterwards. It was stopped at 76%.

## Deleted

The busy poll served only a strictly sequential client, and needed a tracker of attempts to recognize one. Without both, that
client's p50 on five local servers is 2.1 ms instead of 0.9 (8f7592b against 141b739, three alternating runs).
