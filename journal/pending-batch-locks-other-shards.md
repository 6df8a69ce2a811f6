# A pending batch locks shards that share no transaction with the lost one (open)

A model-run test found it.

## How it shows

Transactions write a hot object on shard 0, and an object on shard 1 or on shard 2. A majority of shard 1 and the coordinator fail. Objects on shard 2 then stay locked
until shard 1 returns, although no transaction touched both.

## Cause

A batch commits its members as one attempt, on the union of their shards. This is the first of the two causes in [the earlier attempt to fix it](locks-behind-a-pending-attempt.md), and needs no change of a leader.

## Next idea

Batches whose members have equal shards would end it, but scattered objects would then not be batched at all. The earlier attempt has the costs. No cheaper idea is known.

Two protocols that keep the batches were worked through on paper, and not built. Both add a round of replication to each batch on several shards.

- The hot object's shard decides alone: the coordinator seals it, and the others follow its log. All members need that shard anyway. But if it loses its majority after the seal is sent, even a live
  coordinator cannot release the other shards. That replaces an outage that takes F+2 failures by one that takes F+1.
- The seal is only one more condition of the commit, so that the coordinator may still revoke. An unsealed batch can then be aborted, but a sealed one is pending as before. A busy object nearly always has one.

## Test

The simulator's `TestPendingBatchLocksNoShardThatSharesNoTransactionWithTheLostOne`, which is expected to fail. It passes if the two kinds of transactions have different hot objects.
`TestInheritedDependentVoteDoesNotWaitForAnotherShard` shows the second cause.
