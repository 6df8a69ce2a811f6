# Declared indexes

## Problem

A board built from the manual needed four hand-written indexes, and each writer in each language had to maintain them. The servers now do
([design](../docs/design.md#indexes), rules H9 and H10). A commit that changes no indexed value must pay nothing, and no index may live on one shard.

## Where entries live

| option | result |
|---|---|
| Partition by value | "Unassigned, soonest first" has one value, so one shard takes all its writes. Kept only for unique indexes, where duplicates must meet. |
| On the object's own shard | No further participant, but each query asks all 1,024 shards, and each move carries entries. Not built. |
| **16 partitions by the object's key, shared by all indexes** | A change of an object's entries adds one participant, and a query merges 16 ranges. Entries are ordinary tagged keys, so locks, scans, views and watches needed no new code. |

## The replaced value

The front end needs the old body to know which entries to delete. Reading it would add a round trip to every write. Instead a client that has read the object sends the old body
as a delta of the new one, and for a blind write the front end guesses that no entry changes. Neither is trusted: the object's leader recomputes the changes under its
lock, and compares a digest. It compares values, not versions, so a blind write stays blind.

A wrong guess ends an advisory lock. The second run then met the next holder, queued again and guessed again: 3 to 6 commits a second on one hot object, and a liveness failure in 1 of 1,500 simulated seeds.
The first fix tested `Commit.HasAdvisoryLock`, which is set only later. It changed nothing, and was found by timing 64 blind writers on a real cluster.
`TestContendedBlindWritesOfAUniqueValueFinish` fails without the real fix.

Leaders see only a batch's result, so a member could take a unique value that a later member releases. The front end refuses such batches, and the members run alone.
A hot object whose *unique* value changes in each transaction is therefore not batched. On an overloaded machine it reached 89 commits a second, against 203 with a changing ordinary entry and 1,000 with unchanged ones.

## The builder

Its state is one system object, and each step is an ordinary transaction, so a deposed builder does no harm. The simulator runs two at once.

- Listing a directory and indexing its keys together would give a batch up to 512 participants once objects have moved. The builder collects moved keys for a second, and sorts them by shard.
- The first build of 2 million objects took 189 s, with the servers mostly idle. The command's own polling of the progress counted as foreground load, so the scheduler gave the build
  its minimum. Requests of maintenance sessions no longer count: 58 s on the same overloaded machine.
- A backup has only definitions. The file stays small, and a restore also repairs an index.

## Cost without an index

`qgraph bench regional --groups --duration 8s` on five servers and a quiet 32-core machine, alternating. The later commit also has queries, the change feed and other work.

| commit | txn/s | server CPU per commit, µs |
|---|---|---|
| 57d2047, before | 21,455; 23,848; 23,564 | 244; 224; 232 |
| ea8e7e1 | 22,633; 24,405; 22,886 | 239; 218; 232 |

The median is 2.9% lower and the mean 1.5% higher, both well inside the spread. An index whose field does not change adds no participant, but is not free: both values are parsed twice,
and throughput was 7 to 9% lower (below). Those runs directly followed the build, whose checkpoint they may include. Each index was added to those above it, at ea8e7e1, and each cell has two runs of 4 s.
[Longer runs](feature-costs.md) followed.

| index | txn/s | p99 ms | CPU µs | shards per commit |
|---|--:|--:|--:|--:|
| none | 23,232; 22,795 | 32; 33 | 247; 235 | 1.3 |
| a shipment's `notes`, which no transaction changes | 21,692; 20,842 | 33; 34 | 257; 262 | 1.3 |
| its `truck`, which each one changes | 16,547; 13,925 | 39; 49 | 509; 556 | 2.3 |
| `*:ref` of all objects, of which each changes about three | 11,958; 10,698 | 51; 57 | 481; 527 | 4.2 |

## Testing

The simulator replays the final logs in serial order, and recomputes after every commit each index that any shard would have read. Of 17 planted bugs, random seeds catch 14.
Three needed a scenario: a violation that follows from a wrong guess, a read across a drop, and an expiry that trusts its scan.

```sh
qgraph chaos --indexes --calls --duration 150s --servers 5 --shards 128 --server-memory 512MiB --rate 300 --server-flag=--erasure-interval=3s --seed 11
```

This ran twice, on 32 cores with a load average of 70 to 95. No index differed, in 47 comparisons across 14 faults and 77 across 16. The first run broke the promise of availability:
the clients were still refusing their backlog 7.5 s after `kill-all`, against a limit of 5 s. The second stalled for 2.0 s. The cause is not established. In both, the four hot objects of the
indexed workload, whose unique values keep changing, were overloaded, and a fifth to a third of that workload's requests failed.

## Expiry

Expiry is an option of an index on a time, not a property of an object: it needs no new field in any write, applies to existing data, and takes conditions.
Cluster time cannot serve, since it stops with the cluster and values hold dates. One server's wall clock would delete data for good when it jumps, so a sweep uses the median of 2F+1.
Each deletion also reads the registry. Otherwise a sweep could go on deleting after an operator has dropped a mistaken index.
