# Shards and sessions stay on few servers after faults

A model-run test found it.

## How it shows

1. Three of twenty servers are degraded. One neighbour leads 22 shards, where the mean is 8.5, for as long as they are slow or on probation.
2. After a power cut, 25 servers start within 10 s. A minute later, 14 of them have no session, and the busiest has 3.7 times the mean.

## Cause

1. A leader hands over to the next member of the replica set, and nothing passes those shards on. `placement.Cluster` did not know which servers are degraded, and the rebalancer
   discarded all load measurements while any was.
2. A client takes the first server that is not isolated, and never moves because of load. `sessionAdvisor` follows only calls and watched changes.

## Leaders

A server is *unfit* while it does not answer, is degraded, or is on a long probation at more than F peers, and the controller follows a change of that after 5 s. An unfit server stays the first choice of its shards, so they return
without a plan. A substitute that leads 25% more than the mean passes shards on, along the shortest chains, until it is within 10%. Leaders are balanced by load meanwhile; replicas are not, because a copy is costly and the measurements
were once the suspected cause of [needless ones](balancing-by-load.md#what-failed).

| option | result |
|---|---|
| Plan exactly even counts without the degraded servers (a trial patch) | 10 shards on each of 17 servers. Each change of a server's state would cause chains of transfers around the ring, and restart the plan. Not kept. |
| Relieve only substitutes, with a tolerance | At most 11 instead of 22 shards, within 10 s. With 120 servers, of which 12 are unfit and one changes in each of 100 rounds: at most 12 instead of 20, for 5.1 transfers per round beside the 17 of the two servers that change. |
| The same, where a new controller starts with every server fit | **Failed** on real processes: the counts alternated between 20 and 11. The relief moved shard 0, and with it the controller, whose first plan undid it. The first observation now counts at once, and shard 0 moves last. |
| The same, with no plan for the end of the faults | **Failed** in a model-run test: after overlapping outages, 7 servers kept 16 to 22 shards for good, because a chain also moves fit servers' shards. The counts are now evened out once no server is unfit (`TestLeadersAreEvenAgainOnceNoServerIsUnfit`; 3 to 11 shards without that). |

## Sessions

Every 50 ms, a server with client traffic compares itself with the next server in turn. If it has half as many sessions again, plus four, it advises the next active session to move there. A count older than 250 ms is first
refreshed by a ping. Choosing the least loaded server was rejected without a trial, because all servers would choose the same one from stale counts.

This does not undo the advice to join a leader. A session never leaves the leader of most of its calls and changes, and one that has such a leader elsewhere is sent there, so that its watches reopen once. Idle sessions stay.

After the power cut, all 25 servers had 8 to 12 sessions within 10 s of being ready, instead of 0 to 37 (one run). The cost is the session count in batches to replication peers too, three or four bytes.

## What remains

A shard with more than F degraded replicas still waits for one of them. With a fifth of the servers degraded at random, that is 6% of the shards. Only a move of replicas would help.
`TestShardWithMoreThanFSlowReplicasRegainsItsLatency` is expected to fail.

## Tests

1. `TestShardsOfSlowServersAreSpreadOverTheOthers`, `TestLeadersStayEvenWithFewTransfersWhileTheUnfitServersChange`, `TestLoadIsBalancedWhileServersAreUnfit` and `TestFitnessFollowsTheFirstObservationAndLastingChanges`
2. `TestSessionsReturnToServersThatStartLateAfterAPowerCut`
