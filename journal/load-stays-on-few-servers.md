# Shards and sessions stay on few servers after faults (open)

A model-run test found it.

## How it shows

1. Three of twenty servers are degraded. One neighbour leads 22 shards, where the mean is 8.5, for as long as they are slow or on probation.
2. After a power cut, 25 servers start within 10 s. A minute later, 14 of them have no session, and the busiest has 3.7 times the mean.

## Cause

1. A leader hands over to the next member of the replica set, and nothing passes those shards on. `placement.Cluster` does not know which servers are degraded, and the rebalancer
   discards all load measurements while any is.
2. A client takes the first server that is not isolated, and never moves because of load. `sessionAdvisor` follows only calls and watched changes.

## Next idea

1. Plan the leaders without the degraded servers. A trial patch of 65449ab gave exactly 10 shards to each of the other 17, but has passed no other test.
2. Let a server with far more sessions than its peers advise some to move.

## Test

These simulator tests are expected to fail. Each first passes without its trigger.

1. `TestShardsOfSlowServersAreSpreadOverTheOthers`
2. `TestSessionsReturnToServersThatStartLateAfterAPowerCut`
