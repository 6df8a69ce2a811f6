# Why a returning zone took the cluster down

**Problem.** On 21 machines with 63 million objects at 7,000 txn/s, cutting off a zone of seven for 90 s caused no error. Its return caused
11 to 13 s of errors, and servers that had stayed logged event-loop lag.

**Cause.** A leader sent missed entries as fast as it could encode them. The limit was 24 MB per receiver, so 170 MB per leader, in one
iteration of its loop. An acknowledgement that took 200 ms made the leader probe again, which also reset the count of bytes in flight. So the
leaders stalled for up to 1.5 s, suspected each other, and every new leader started the same flood.

The first guess was that the returning servers took their shards back while they were still saturated. That makes it worse, but is not the cause.
The simulator missed it because sending took no time there.

**Design.**

1. The replicas of one receiver wait in a queue, and share a window of 256 KiB (`paxos/catch_up.go`). Acknowledgements clock it, so it slows
   down when either end or the link is busy. A shard that has no quorum without the receiver bypasses the queue, up to 1.5 MiB.
2. A server that leads nothing and is behind says so in every batch. It then gets no shard, no commit to coordinate and no routed client.
3. A leader hands back one shard per tick and lane, instead of eight per tick.

The queue is not charged to the scheduler. The window alone left the p99 unchanged, and a rate below that of the writes would never end.

## Measured

21 four-core virtual machines in three zones, `regional` at 7,000 txn/s with 100 views a second. The p99 of a second without a fault was
45 to 65 ms. One run each; the first two rows are this code with parts switched off.

| | misses | seconds with a p99 over 200 ms | longest stall of a loop | elections | slowest request |
|---|--:|--:|--:|--:|--:|
| neither 1 nor 2 | 37,022 | 12 | 1,552 ms | 1,850 | over 3 s |
| only 2 | 10,729 | 10 | 557 ms | 705 | over 3 s |
| 1 and 2 | 0 | 0 | under 50 ms | 341, all handovers | 141 ms |

With both, the worst p99 was 62 ms, the 2.5 GB of entries took 5 s, and all shards were back after 8 s. A second run, with a later build,
had no miss, a worst p99 of 71 ms and a slowest request of 187 ms. At the cut, the slowest took 251 to 356 ms in the four runs.

Two emptied servers were rebuilt under that load in 42 and 78 s, without an error. The p99 was 40 to 60 ms in most two-second intervals, and over
110 ms in five of 39. The slowest request took 704 ms. The slower server's last 35 s ran at half the rate; why was not examined.
The second run took 45 and 48 s, with a p99 of at most 90 ms and a slowest request of 208 ms.

Two servers joined at 10,000 txn/s, and the cluster was balanced after 84 s, without an error. The worst one-second p99 in each six seconds was 47 to 76 ms, against 43 to 53
before, except for one of 436 ms, with a request of 1.2 s. That interval had 93 handovers and no stall or suspicion. Its cause was not found.

## Logs

At 28,000 txn/s the same outage exceeded the limit of retained entries, and all 17 GB were transferred again. Every log was trimmed by the same fraction,
so none was long enough, although four fifths of the bytes belonged to followers, which send nothing. Followers are now trimmed first.
That should cover an outage three to four times as long; it was not measured.

## What did not help

A handover of a hot depot takes 6 ms in simulation, but its queue then needs up to 100 ms to recover. The guess was that the new leader has to learn
again that the object is hot. With the object hot from its first conflict, the p99 over six seeds was 24 to 35 ms, against 21 to 40.
