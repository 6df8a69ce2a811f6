# A hot object spreads a pending attempt's locks

This is open. An independent test of recovery found it.

## How it shows

Transactions write a hot object on shard 0, and an object on shard 1 or on shard 2. A majority of shard 1 and the coordinator fail, so an attempt is
[pending](locks-of-pending-attempts.md). Objects on shard 2 then stay locked until shard 1 returns, although no transaction touched both.

## Causes

1. A batch commits its members as one attempt, on the union of their shards.
2. If the leader of shard 0 fails too, its successor inherits a dependent vote behind the pending one. The previous leader reports such a vote as soon as it
   has logged the dependency's commit, chosen or not. So the successor cannot know that the vote is unreported, and may not abort it.

## The attempt to fix it

The second cause was fixed as follows. If a dependency has a shard that the dependent vote lacks, the vote is reported only once the dependency's commit entry is chosen. A new leader
that finds the dependency undecided may then abort the vote. The model in `spec/dependency` confirmed that (126,109 states), and the test below passed.

It was not kept, for two reasons. The original reproduction still failed, by the first cause: its pending attempts were batches on shards 0, 1 and 2. And it puts a sync into each turn of a hot object.

| simulator test | limit | with the fix |
|---|--:|--:|
| `TestOneHotDepotIsAQueueThatDoesNotWaitForSyncs`, commits a second | over 500 | 257 |
| `TestHotDepotWithChangingTrucksCommitsTwoThousandPerSecond`, p99 | 250 ms | 278 ms; 207 ms before |

Three more tests of hot objects missed their limits. Chains of at most 2 or 3 votes, tried on an earlier form of the fix, did not restore them.

Removing the first cause needs batches whose members have equal shards, which for scattered trucks is no batching. Both together would leave one transaction per
sync and round trip, below the 444 a second of the hottest depot. That would replace an outage that takes F+2 failed servers by one in plain use.

## Test

The simulator's `TestInheritedDependentVoteDoesNotWaitForAnotherShard`, which is expected to fail. It shows the second cause.
