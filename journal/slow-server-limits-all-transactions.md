# One slow server limits a client's transactions on all servers (open)

A model-run test found it.

## How it shows

One of ten servers stalls for 20 ms of every 30. That saturates it, but is too little for a handover of its shards.

1. It has 150 small clients. Another client, which sends it a tenth of its requests, gets 92% of its updates on shards without a replica there refused, while nine servers are idle.
2. It has the session of one busy client, which gets 72 to 82% of its updates of two healthy shards refused.

## Cause

1. `obeyLimit` applies the lowest grant of any server to all transactions. The limiter counts time without a core as queueing delay, which less load cannot lower, so its share falls to the floor.
   `maxReductionFactor` does not prevent it: the 92% were measured with that limit.
2. `chooseCoordinator` and `routeCall` send commits of several shards through the session server, whatever it reports. A session moves only if its server is degraded.

## Next idea

Let a grant limit only the requests to its server, and avoid a saturated session server. A trial patch of 65449ab ignored saturated grants while under half of the responses were saturated,
and chose other coordinators. It had no refusal in either case, but has passed no other test.

## Test

These simulator tests are expected to fail. Each first passes without the stalls.

1. `TestSlowServerDoesNotLimitTransactionsOnOtherServers`
2. `TestSlowSessionServerDoesNotLimitTransactionsOnOtherServers`
