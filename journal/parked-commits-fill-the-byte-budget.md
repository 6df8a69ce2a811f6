# Large commits for a lost shard got healthy shards refused

A model-run test found it.

## How it shows

One client writes 200 values of 100 KiB a second through one server, and their shards lose their majority. For about 0.7 s, that server refuses another client's small updates on healthy shards.

## Cause

`route.Table.Park` limits the requests that wait for a leader by their count only. Their bytes stay in the budget that `checkBudgets` applies to all requests.

## Fix

Parked requests get at most half of the bytes too, and the excess is retried. A session server also parks a commit that it forwards while a shard has no leader, because the bytes stay in its own budget.

## Test

The simulator's `TestLargeCommitsForALostShardCauseNoRefusalOnAHealthyShard`. It does not cover a forwarded commit.
