# The change feed

## Problem

Building a dispatch board from the manual took a hand-written outbox and polling. A feed must have every commit in an order that respects dependencies, let a consumer stay away for a day, and add nothing
cluster-wide to the commit path.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Where are changes stored? | Immutable segments in the existing store, under ascending keys that share no table with others | Files of their own: a second mechanism for checksums, damage, scrubbing and the simulator's disk. One store key per change: a key and an index entry per commit and replica. |
| Who decides whether a commit is retained? | Its vote, which has an origin or not | Each replica's layout: replicas learn a layout at different log indexes, so their logs would differ. |
| How does a new replica get old changes? | It votes at once, and copies its gap afterwards from any server | In the transfer: a day of changes is far larger than the objects, and would delay every repair. |
| Push or pull? | Pull. One request per server closes all its shards, and readers share it | Push needs a subscription and a backlog per reader on every leader, and pull needs neither to resume. |
| Where are cursors stored? | One system object for all consumers, written by one transaction at a time | An object per consumer spreads the load, but each server would then merge the whole feed again, and listing needs a scan. |
| What does a shared consumer order? | Transactions that change a common key | Partitioning by key splits transactions, and the feed promises whole ones. |

None of the rejected options was built; the reasons are arguments, not measurements.

## Mistakes

- The first protocol acknowledged a batch by the client's own request ID. A delayed copy of that request can get a different lease from a new leader, and the acknowledgement would then pass transactions that nobody
  has seen. Found by reasoning while adding renewals. The server now names each lease.
- "The end of the feed" cannot be the resolved time: that is below any undecided vote, so a read could miss a commit that its own client had just made. It is the highest time that any leader knows, after a confirmed ballot.
- Storing a cursor is itself a commit. Logged as a change, it would have expired the cursor of an idle consumer, because the dropped change follows it. It is not logged.
- The simulator's fault bound did not count a server that had lost changes and not yet copied them, and one of the first 60 seeds expired a cursor. With such a server counted, the seeds pass.
  That bound is weaker than the objects': a rebuilt replica votes before it has its changes.
- Five more fields in a commit made the random-request test draw so few valid commits that it ran for minutes. It now rarely omits keys and parts.

## Cost

[Feature costs](feature-costs.md) has the figures. The first ones came from a machine with a load average of 124, and were discarded. They did show that the backup cost more than a consumer:
it then fetched and merged a page only to store its cursor each second, which it no longer does.

## Known limits

A shard without a quorum stalls the whole feed, also a commit that depends on nothing in it (`TestFeedDeliversACommitWhileAnUnrelatedShardIsDown`, expected to fail).
One server leases the transactions of all consumers, and each reader's server merges all changes, also those that its prefixes exclude.

A read of many shards takes more from the first ones than the page needs. Limiting its time from the segment's average density gave no gain on a busy machine (200,000 objects: 8.9 s and 4.1 s of server CPU without it,
13.4 s and 7.2 s with it, once each and after a restart), so it was dropped.
