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

The price is a query of all depots, which asks 1,024 shards, and cannot be watched. [Another file](earlier-figures.md#per-depot-lists) has the figures for 20,000 depots.

## 20 million objects

Two attempts were ended by a timeout of 270 s, before the import's 312 s. In a third on the same machine, all five servers exited after 11.9 million rows, and their logs were lost. A full disk would explain that:
a run takes 34 GB, a like machine had 79 GB free, and the first two may have left their data. That is not confirmed. A fourth, on a fresh machine, finished and gave the [figures](earlier-figures.md#per-depot-lists).

## The first query after an import

Two runs with 20 million objects each had one search of 2.2 s, and those with 2 million one of 0.9 or 1.3 s. Wherever the samples were logged, it was the first. A leader orders its unflushed changes only once a page is read
(`storage.changeIndex`), so that shards without queries pay nothing. An import leaves its last minute of entries there, on the index's 16 shards. Profiles of the first 3 s had 0.4, 1.6, 0.4, 1.0 and 1.8 s in that function,
on the five event loops, and the search waits for the slowest. Other requests pass between its slices.

This was left as it is. Ordering every change at once would add that time to every import, on all five replicas. An index that is partitioned by a field spreads its entries over all shards, and its first pages took at most 67 ms.
`TestFirstPageDoesNotWaitForAllUnflushedChanges` is expected to fail.

The first of those runs also had a median of 230 ms for gRPC's pages, and 120 ms for the command's, against 12 ms over HTTP. The benchmark then timed one interface after the other, so those two columns were
one period of 8 s. Now the interfaces take turns, and gRPC's median is 11.5 ms, against 11.8 over HTTP. The slow period did not recur, so its cause is unknown. Compactions took a third of the servers' CPU directly after the import.

The input of the second run with 20 million objects has one word per shipment. The others have a second word, which all shipments share.

## Each call on 2 and 20 million objects

20,000 depots in groups, with an index that is [partitioned by depot](../docs/indexes.md#partitioning-by-a-field) and one on `words[]:nocase`. Five servers with TLS and all clients shared the 32 cores of a busy host, in one run of each size.
The import under both indexes and a schema took 40 s and 357 s, and up to 33 GB of disk. The calls followed it directly, while the servers compacted.
Each figure is the median of 21 or 15 calls, in milliseconds. A watch is timed until its first frame.

| 2 million; 20 million objects | Go | TypeScript | HTTP | gRPC | command | function |
|---|--:|--:|--:|--:|--:|--:|
| An object by its key | 1.4; 4.4 | 6.1; 11 | 3.1; 5.3 | 2.9; 5.1 | 45; 61 | |
| ... with a range right | 3.3; 4.4 | 8.2; 13 | 4.7; 8.8 | 5.0; 7.6 | 45; 61 | |
| A depot's first 20 | 4.4; 12 | 9.3; 15 | 5.6; 12 | 6.5; 12 | 49; 76 | 6.7; 14 |
| ... with a range right | 3.7; 7.4 | 6.7; 16 | 5.3; 9.6 | 5.1; 12 | 53; 71 | |
| Sum of a depot's 91; 991 | 4.1; 8.2 | 7.2; 12 | 5.5; 12 | 5.2; 14 | 56; 76 | 6.2; 13 |
| ... with a range right | 2.8; 6.2 | 5.4; 11 | 3.9; 7.2 | 4.4; 8.6 | 46; 55 | |
| The first 20 with a word | 3.7; 13 | 7.1; 22 | 5.1; 16 | 5.4; 18 | 46; 80 | 6.1; 18 |
| Live first 20 | 53; 95 | 59; 99 | 85; 97 | 99; 100 | 147; 147 | |
| ... with a range right | 89; 78 | 93; 93 | 90; 89 | 91; 98 | 110; 150 | |
| Live sum | 55; 88 | 58; 48 | 88; 99 | 51; 64 | 153; 145 | |
| ... with a range right | 49; 52 | 55; 64 | 56; 95 | 90; 60 | 107; 113 | |
| Live first 20 with their trucks | 93; 88 | 101; 108 | 97; 101 | 100; 94 | 153; 157 | |
| ... with a range right | 92; 93 | 97; 97 | 97; 99 | 100; 100 | 146; 156 | |
| JSON Patch of an indexed field | 4.0; 9.4 | 11; 20 | 6.7; 8.4 | 7.3; 9.9 | 48; 60 | 6.6; 8.8 |
| ... under a schema | 3.9; 6.5 | 8.8; 19 | 4.6; 10 | 5.4; 9.6 | 45; 62 | 5.0; 13 |
| Put that changes both indexes | 7.8; 11 | 9.5; 19 | 7.0; 12 | 7.2; 12 | 52; 63 | 7.5; 14 |
| ... under a schema | 6.8; 15 | 13; 19 | 8.7; 15 | 7.8; 12 | 46; 53 | 9.3; 14 |

The first search took 0.9 s and 2.2 s, because leaders [sort their unflushed changes](#the-first-query-after-an-import) for it. No other call took over 0.35 s.

With 2 million objects, the check of the schema took 14 s. Then 30,000 different live lists of 20 opened in 5.0 s, on 60 clients with range rights. For 8 s, 3,000 reassignments a second each changed a list's order, and committed on one shard.
Their p50 and p99 were 15 and 90 ms, against 6.2 and 28 without the lists. A change reached its frame after 87 ms, or 135 at the p99, and every list ended equal to a view.

```sh
export STEPS="board words schema deploy import calls writes ranges drop-schema writes"
RATE=3000 DURATION=8s STEPS="$STEPS schema commits lists" bench/depotlists/run.sh 91
MEMORY=16GiB SAMPLES=15 bench/depotlists/run.sh 991
```
