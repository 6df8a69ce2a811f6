# Large commits for a lost shard get healthy shards refused (open)

A model-run test found it.

## How it shows

One client writes 200 values of 100 KiB a second through one server, and their shards lose their majority. For about 0.7 s, that server refuses another client's small updates on healthy shards.

## Cause

`route.Table.Park` limits the requests that wait for a leader by their count only. Their bytes stay in the budget that `checkBudgets` applies to all requests.

## Next idea

Give parked requests at most half of the bytes too.

## Test

The simulator's `TestLargeCommitsForALostShardCauseNoRefusalOnAHealthyShard`, which is expected to fail. It passes with as many small writes.
