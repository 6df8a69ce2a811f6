# The peak on separate machines

**The question.** Watch times are now pushed only on demand, subscriptions are paced, and a server that has failed repeatedly gets its shards back later. Do the frames per commit,
the elections and the misses on hot depots fall on 120 machines, and what remains? And what do 30,000 dispatchers get, now that each driver watches its own depots?
One machine cannot answer: 20 servers saturate it at a fifth of the peak, and it has neither a network's cost per packet nor hosts that stall.

**Method.** 120 virtual machines of 3 cores, and 32 drivers of 4 cores, with an idle round trip of 2 ms through user-space tunnels. The large fleet, Zipf's skew, 6,000 views a second and 30,000 watchers.
Each row is one run, in the order of the table, on one cluster.

## 6050f53d

| 40,000 a second | p50 ms | p99 ms | missed | hot p50 ms | hot missed | frames per commit |
|---|--:|--:|--:|--:|--:|--:|
| plain code, 40 s from 25 s after the load | 17.5 | 1,360 | 0.37% | 107 | 5.7% | 22.8 |
| plain code, the next 30 s | 18.3 | 631 | 0.04% | 58 | 0.8% | 23.2 |
| `Call` from 30,000 dispatchers, 30 s | 22.1 | 578 | 0.58% | 115 | 11% | 24.1 |

These are the reports of 31 drivers; one's was not retrieved, so the final check of all objects is incomplete. The watchers' and views' checks held.

Of plain code's 23.2 frames, 4.7 go to clients. Between servers, watches have 8.4, replication 5.0, reads 2.3, commits 1.25 and echoes 1.1. So pushing times on demand did not lower the total.
A hot call ran 2.2 times.

**A wrong guess.** In a first attempt, watchers reported objects without a value. The drivers had begun while ten of them were still loading, so those objects were absent.
With the load finished first, no such report appeared. That load took over a minute beside the others' transactions, and 15 s alone.

## 4cd42714

This build relays bare times, and moves a session to the leader of its calls and changes. It ran on other machines, some with older processors. All but the first row had a warm-up of 18 to 20 s.

| 40,000 a second | p50 ms | p99 ms | missed | hot p50 ms | hot missed | frames per commit | elections |
|---|--:|--:|--:|--:|--:|--:|--:|
| plain code, 30 s from 23 s after the load | 45 | a miss | 6.0% | 1,147 | 26% | 19.1 | about 230 |
| plain code, a later 30 s | 24 | a miss | 3.5% | 1,114 | 22% | 17.2 | about 350 |
| `Call` from 30,000 dispatchers, 30 s | 14.4 | 379 | 0.30% | 68 | 4.9% | 16.0 | 286 |
| plain code, 48 s in which two servers are paused for 8 s, and two others killed and restarted | 19.7 | 1,409 | 0.29% | 303 | 5.2% | 16.7 | 167 |

Again one driver's report was not retrieved. Watches fell from 8.4 frames to 1.9. In the first two rows, three or four drivers were starved: their own p50 was 170 ms or more, and they used up to five times the others' CPU per commit.
So those rows do not compare with the earlier build's. They had 13,000 and 16,000 unknown outcomes, warm-up included. The warm-ups of the last two rows had about 127,000 and 37,000 failures, nearly all refusals.

## 58ea2354

The idle round trip was 3 ms, and all 32 drivers reported.

| | p50 ms | p99 ms | misses | hot p50 ms | hot misses | frames per commit | elections |
|---|--:|--:|--:|--:|--:|--:|--:|
| plain code, 30 s from 23 s after the load | 20 | 1,950 | 0.71% | 226 | 13% | 17.8 | 326 |
| plain code, a later 30 s | 15 | 827 | 0.18% | 84 | 3.5% | 16.0 | 349 |
| `Call` from 30,000 dispatchers, 30 s | 10 | 156 | 0.03% | 23 | 0.01% | 15.3 | 287 |
| plain code, 48 s in which two servers are paused for 8 s, and two others killed and restarted | 14 | 532 | 0.11% | 49 | 2.0% | 16.4 | 353 |

This build adds a floor of 32 slots for the call worker, keeps calls in their queue after a transient abort, and lets a grant wait for its members' reads.
A hot call ran 1.2 times instead of 1.9, its p50 fell from 68 to 23 ms, and 7 missed instead of 2,838. The machines differed, so that gain is not attributed to one change. Plain code's hot depots did not improve on 6050f53d.

The store's count of commits matched each run's acknowledged ones exactly. What remains:

- The warm-ups refuse tens of thousands of requests, just after 30,000 sessions have connected and while they move to their leaders.
- About 300 elections per run, without a fault. Whether hosts stalled was not recorded.
- Plain code's 64 clients take turns on the hottest depot, one round trip each.
