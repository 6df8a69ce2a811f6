# Conflicts on objects that are not hot

## Problem

Saturated `reassign` committed 37,000 txn/s against 52,000 for 141b739, with 1.22 runs per commit against 1.07. An aborted attempt costs almost as much as a commit,
because three of its four shards have voted. Saturated `regional` had the same 1.2.

With 1,024 transactions in flight on 2,000 depots, a depot is between some transaction's read and its `Prepare` for a sixth of the time. So no depot is hot, and yet
every sixth transaction conflicts. 141b739 reserved such objects on the read. [Advisory locks](advisory-locks.md) replaced that, but cost a request and a second run.

## What did not help

`reassign --concurrency 1024 --hot-uniform` on five servers of four threads. One run of 2 s each, on a contended host, so only the counts are reliable.

| change | runs per commit | lock grants | txn/s |
|---|--:|--:|--:|
| none | 1.20 | 0.10 | 26,500 to 30,200 |
| a far lower threshold for hot objects | 1.22 | 0.57 | 24,500 |
| a far higher one | 1.22 | 0.06 | 30,300 |
| admission tolerates 50% of conflicts instead of 15% | 1.22 | 0.12 | 24,100 to 32,200 |
| 512 in flight, as a stricter admission would allow | 1.10 | 0.03 | 26,100 |

So the earlier guess, that advisory locks on such objects were the cost, was wrong. They only followed the conflicts. Placement sampled 2% of the commits, and commit times took under 1% of a profile.

## Choice

A leader remembers the objects that the last transaction on them overwrote, in a direct-mapped table of 128 KiB per lane. An update's read of one marks it, and the next
update's read waits until a `Prepare` arrives. That costs a waiting request instead of an attempt. An object that transactions only read is never in the table.

Advisory locks have reads take no lock, because a reservation served a hot object one transaction per round trip, and needed wound-wait. An intent
has no owner, refuses nothing and needs no message. It expires, and a longer queue than three counts as conflicts, so such an object becomes hot as before.

Two runs of 2 s each in turn, on one cluster of an idle machine, with 1,024 in flight:

| | without: txn/s | p99, ms | runs | with: txn/s | p99, ms | runs |
|---|--:|--:|--:|--:|--:|--:|
| `regional --groups`, 5 servers | 38,800; 37,100 | 81; 89 | 1.20 | 44,200; 44,900 | 68; 66 | 1.04 |
| `regional --groups`, 20 servers | 46,100; 47,400 | 79; 87 | 1.20 | 50,400; 51,500 | 71; 72 | 1.07 |
| `reassign`, 5 servers, another machine | 41,600 | 59 | 1.22 | 45,100; 50,600 | 53; 49 | 1.04 |

## Mistakes

- The first version bounded only the waits of each read. A burst on a new hot object then took four turns to cause its first conflict, and the simulated p99 of calls rose from 16 to 34 ms.
- Transactions that a failover had stalled lengthened the timeout for all. A sample now counts for at most the current timeout, and a read whose wait has expired waits no more.

The slowest transaction after two servers are killed in the simulator, seeds 1 to 6, in ms: 74, 84, 91, 82, 105 and 96 without intents, and 101, 79, 76, 74, 74 and 89 with them.
