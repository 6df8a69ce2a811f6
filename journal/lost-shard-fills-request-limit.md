# Requests for a lost shard get a client's healthy transactions refused

**Open.** An independent audit saw such refusals in the client's queue ([overload](overload.md#refusals-during-an-outage)). A simulation of that outage found them in the server.

**How it shows.** One client runs 200 transactions a second on a healthy shard, and 6,000 on a shard that loses its majority.
216 of about 500 healthy ones fail with "overloaded: the client has 4096 requests in progress". At 4,000 a second 51 of 601 failed, and at 1,000 none.

**Cause.** Requests for the lost shard wait 1.5 s for a failover, and count against the limit of their connection meanwhile. After that wait they fail in one round trip.

**No fix was tried.** They need a share of each connection's limit, as they have of the server's.

**Test.** `TestRequestsForALostShardCauseNoRefusalOnAHealthyShard`, expected to fail at the higher rate.
