# Partitions of the change feed

## Problem

A reader got about 11,000 transactions a second, and the peak is 40,000. One server merged all changes for it, and one server read the transactions of all consumers.
A change had no previous value and no end user, and one key's history took a read of the whole feed.

## What a partition is

| option | result |
|---|---|
| The shards that a reader is given | Rejected, not built. Each change would be read once, but a move takes a key to another partition, so its order would need coordination between workers. |
| Whole transactions, by retaining shard | Rejected, not built. Two transactions on one key can have different retaining shards. |
| Ranges of time | Built as `Through`. It keeps whole transactions, so the backup uses it, but workers would have to take turns to keep a key's order. |
| A range of the key's hash, filtered by leaders | **Chosen.** It depends on nothing that changes. It splits transactions, and every partition asks every leader. |

Only one part of an attempt has the principal and the members. Sending that part to every partition costs each of them every transaction, and a copy in every part multiplies the annotation. So it lists the hashes of the other parts' keys,
4 bytes each. The same list lets a segment's key index find it.

A consumer's server passes no transaction of a partition. It offers the cursor, and leases a range only after the session server has read it. A lease before the read would have to cover a long poll, and a dead server would hold it for that long.

## What made reads slow

The transactions are reassignments, with 4.3 changes and 2 KB each. These are single runs on a machine with a load average of 30 to 50, with a log of 808,011 transactions.

| change | before | after |
|---|--:|--:|
| The command formats without `fmt`, maps and Unicode tables: seconds for 100,000 as text | 8.6 | 2.9 |
| The same as JSON | 8.5 | 3.7 |
| A leader keeps what it has read of a segment: server CPU per transaction, one reader, us | 49 | 25 |
| The same with 16 partitions | 109 | 62 |

**The figure of 11,000 was the command's formatting.** I had expected the merger, which took under 3 us per transaction in a profile, and stays as it was. Reading ahead and larger fetches were not measured alone.

Partitions that drift apart by more than the cache load a segment again: with 16, loading was still a third of the servers' time. One request for all partitions of a client would avoid that, and is the next thing to try.

On a quiet machine four partitions read 209,000 transactions a second ([figures](earlier-figures.md#reading-the-change-feed)). **The target was 400,000.** The servers then used about 5 of their 16 cores, so the limit is
the one reading process or the latency of a fetch; I did not separate those. A consumer without partitions still falls behind at 40,000 a second: it has one batch of 1 MiB, about 500 of these transactions, per stored acknowledgement.

## Cost on the commit path

`TestCommitCostIsWithinBounds`, with the retention set in its layout. Bytes per reassignment, over all five replicas; the change log itself is not included.

| retention | write-ahead log, one shard | sent | write-ahead log, four shards | sent |
|---|--:|--:|--:|--:|
| none | 1,753 | 3,444 | 3,770 | 8,965 |
| enabled, with the lists of hashes | 1,798 | 3,489 | 3,995 | 9,189 |
| and an annotation of 24 bytes | 1,928 | 3,593 | 4,125 | 9,313 |
| previous values of all keys, first version | 10,487 | 10,444 | 12,689 | 16,156 |
| previous values as deltas of the stored body | 2,545 | 4,086 | 4,760 | 9,815 |
| all keys excluded | 1,773 | 3,469 | 3,850 | 9,051 |

A previous value comes from the leader, which has the lock. Deriving it from the log fails once the earlier change has expired, and a read at the front end would make a blind write conflict.

An exclusion applies to whole attempts, so the feed never shows half a transaction. It cannot coexist with a backup: a restore would produce a state that never existed.

## Mistakes

- A lease's ID got its partition in place of its low 8 bits. IDs are consecutive, so they repeated, and a late acknowledgement passed another worker's batch. 400 seeds had passed; a seed of another scenario found it.
  `TestRepeatedAcknowledgementKeepsTheNextRangeOfAPartition` now does.
- A worker that stopped kept its offer for a second. The Kafka test showed it, by taking 9 s instead of 2.
