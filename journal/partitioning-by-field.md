# An index partitioned by a field

## Problem

Every index had 16 partitions, chosen by the object's key. A depot's list asked all 16, and a reassignment whose objects were on one shard committed on two.
All 20,000 depots shared those 16 leaders. Keys have no tag, and placement is automatic, so nothing in a key or a group's name says where a depot is.

## Where a value's entries live

Only the last was built.

| option | why not |
|---|---|
| On each object's own shard | A list would ask every shard, or need a directory of the shards that have members, which each move must maintain. |
| A movable partition per value, which follows its objects | Entries would need forwarding records, and ranges, range locks and prefix subscriptions would have to move. None of them does today. |
| A tag per value, such as `{leeds}` | Right for one depot. But a drop, a build's progress and a query of all depots would have to list the values first. |
| **One partition per shard. A value hashes to it as the group with that name does, and the objects come to it.** | Chosen. Entries stay tagged keys, so no leader has new code. The partition's tag is the lowest `#n` that hashes to its shard. |

The stored definition has the shard count, and a restore replaces it. A wrong count would cost only locality.
A server of the previous release keeps unknown fields, so it can store the option without applying it. The option therefore counts only with encoding version 1, and `index list` warns otherwise.

## Bringing the objects

Setting each written object's group from its value would be exact, but an index partitioned by a status would put all data on three shards, and two indexes would disagree.
It would also leave the trucks behind, which have no entry. Instead a sample of automatic placement includes the partitions that its commit changes, as groups that cannot move and are preferred to all others.
The existing rules then keep a common value from attracting anything, and a truck from following a different customer in each transaction.

The first draft moved an object to an established partition after one sample, and ignored who else uses the object. By that rule a tariff that every transaction reads would have hopped between depots. It now needs two samples in a row, and a common object stays.

500 depots of 34 objects, imported without groups or references; five servers on a busy host, 3,000 reassignments a second, one run:

| seconds | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|--:|--:|--:|--:|--:|--:|
| shards per commit, with the index's | 4.29 | 1.68 | 1.19 | 1.05 | 1.01 | 0.99 |
| objects moved | 12,176 | 3,381 | 988 | 284 | 109 | 25 |

The count is that of applied votes per replica, which lag slightly.

## Wrong guesses

- **That one partition meant one shard.** The entries came from one, but each object was then read at its directory and redirected, so a page of 20 asked up to 21 shards.
  A profile of 30,000 opening lists showed the redirects. Pages and live lists now try the partition's shard first. `TestDepotIsListedWatchedAndWrittenOnOneShard` stops every other shard, and fails without that.
- **That the builder would need to sort by partition,** since a batch of 512 scattered objects has up to 512 participants. 500,000 such objects took 3.2 s, against 2.7 s with 16 partitions, in one run each. It was left alone.

## Against 16 partitions

`bench/depotlists/run.sh 40` with 4,000 depots in groups, 2,000 reassignments a second for 6 s, and all processes on 8 cores. Three alternating runs.
The CPU time with lists includes opening them, and comparing each with a view.

| | 16 partitions | by depot |
|---|--:|--:|
| Shards per commit | 1.97, 1.97, 1.97 | 0.99, 0.98, 0.99 |
| Commit p50, ms | 2.5, 1.6, 1.9 | 1.4, 1.3, 1.4 |
| Server CPU, s | 12.5, 11.1, 11.3 | 9.8, 8.8, 9.0 |
| Opening 6,000 live lists, s | 8.1, 7.5, 8.2 | 0.7, 0.7, 0.8 |
| Commit p99 beside them, ms | 42, 21, 6.0 | 3.5, 5.1, 12 |
| Server CPU with them, s | 49, 50, 40 | 16, 16, 21 |

The price is a query of all depots, which asks 1,024 shards, and cannot be watched. [Performance](../docs/performance.md#per-depot-lists) has the figures for 20,000 depots.

## 20 million objects

Two attempts were ended by a timeout of 270 s, before the import's 312 s. In a third on the same machine, all five servers exited after 11.9 million rows, and their logs were lost. A full disk would explain that:
a run takes 34 GB, a like machine had 79 GB free, and the first two may have left their data. That is not confirmed. A fourth, on a fresh machine, finished and gave the [figures](../docs/performance.md#per-depot-lists).
