# A pending attempt keeps its locks on healthy shards

This is open. The project's own chaos runs found it: `LosesItsMajority` left 4 to 8 objects locked.

## How it shows

An attempt touches shards A and B. B loses its majority, and the coordinator fails before it revokes. The attempt's objects on A stay locked until B returns,
and transactions that need them fail after 2 s. Other objects on A are not affected.

## Why no fix exists

Take two runs in which A has chosen its vote, and then hears nothing from B or the coordinator.

1. B has chosen its vote, and the coordinator has acknowledged the commit. Its `Decide` is lost.
2. B has refused, or a probe has aborted the attempt there.

A has the same state and the same messages in both. Aborting undoes an acknowledged commit in the first. Committing makes the second partial. Releasing the locks without
a decision serves a value that is wrong in one of them.

More rounds do not help. Suppose that the acknowledgement waits until every shard has logged the decision. Then A may have logged it and B not, and B is in A's position when A fails.
In general some message is the last that a shard needs in order to commit, and losing it separates the two. This is the result of Skeen and Stonebraker ("A Formal Model
of Crash Recovery in a Distributed System", 1983): no commit protocol is non-blocking in every part of a partition. A shard without a majority is such a part.

A replicated coordinator would make it rarer, since a second majority would have to fail. It would add a round of replication to every commit, and still block.

## What limits it

A live coordinator revokes within 150 ms, and it is chosen outside the touched replica sets where the cluster is large enough.

## Test

The simulator's `TestAttemptWithoutCoordinatorReleasesItsLocksOnHealthyShards`, which is expected to fail.
