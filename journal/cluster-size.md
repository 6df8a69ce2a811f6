# Costs that grew with the whole cluster

**Problem.** A review listed the structures whose cost grows with all servers (N) or all shards (S). None had been measured beyond 120 servers.

**Method.** `TestCostsDoNotGrowWithTheCluster` runs the production nodes and clients in the simulator, with about 16 shards per server. One commit in ten is on three
shards, and the others on one. It counts what the servers send each other. [Another file](earlier-figures.md#size-of-the-cluster) has the figures.
The simulator's own time per event rises with its heap, so CPU time was only used to find loops in profiles. Each figure is one seed.

## What was changed

| change | before | after |
|---|---|---|
| Each watermark reaches a server once | 1,530 and 2,511 bytes per commit on 30 and 120 servers (100 commits per server and second) | 1,305 and 1,451 |
| Layouts travel as deltas, along a tree | 17,300 and 34,300 bytes per server in the second after a move, pings included | 11,600 and 11,500 |
| Ticks and forks visit only active links | 9% of the simulation of 120 servers was the copy of links, and 6% their ticks | not timed by itself |
| The planner keeps its groups, and skips searches that must fail | 5.0 s and 15.5 s to plan 120 to 1,000 servers, with 1,024 and 4,096 shards | 0.4 s and 0.7 s; 1.6 s with 16,384 |
| A missing route is queried at 8 servers outside the replica set, which may suggest the leader | every server asked every other, per shard and second | at most 19 per query |
| A client opens one connection per call and second | a client with 50 calls a second connected to all servers | 50 |
| The survey of votes ends with the rejoining | every start dialled every server for its status | only while a shard has no leader |
| Choosing grantors allocates only for peers | 12% of the simulation of 1,000 servers | not timed by itself |

**Watermarks.** The old gossip sent every changed watermark in each of log2(N) rounds, and under load all change all the time. Now a watermark starts once per cycle of 400 ms,
and a server forwards only what it has received in the cycle's earlier rounds. The receiver derives the round from the sender's distance, so the message is unchanged and a late one is not lost.
A watermark that has passed only votes on a single shard is not sent at all, because no other shard waits for it.

| rejected | why |
|---|---|
| Sending a watermark to the other participants | Up to k(k-1) messages for a commit on k shards, and on sparse links each is a frame. That is what the gossip [replaced](frames-per-commit.md). |
| Routing such messages through the gossip's frames | Constant per commit, but computed at 240 to 480 bytes for three or four shards. That is no less than the gossip at 1,000 servers. |
| One cluster-wide resolved time | It would make a safety rule (S5) depend on the order of times on different servers, and one unavailable shard would stop it. |

So the gossip still grows with the number of shards that have had such a vote within a cycle. It is nearly all of the growth from 120 to 1,000 servers, and at most about 200 KB per server and second (computed).

**Deltas.** A sender uses a delta only from a version that it has had itself. Tracking the version of each shard's last change would be wrong: a sender that has skipped versions misses a change that was reverted meanwhile.

## What still grows

| cost | growth | why it stays |
|---|---|---|
| Rejoining and routes at a start | 3.5 messages and 100 bytes per shard and server | 1.6 MB per start with 16,384 shards. The chosen positions are the protection against [old disks](former-replica-sets.md). Asking only for the shards that a server has ever had needs a layout that is known to be current, and so shard 0. |
| A new leader tells every server | one message per server | Every session server gives its busy clients all routes, so it would ask anyway, a round trip later. |
| The layout is one object, and each server saves it whole | per step of the controller | It limits the cluster to 2,048 servers and 16,384 shards. |
| The controller polls every server's status, which has an entry per server | N² per poll | Not measured on real servers beyond 50. |
| New servers become acceptors of `forget` one per step | 4 to 17 minutes for 1,000 (computed) | Majorities of successive sets must intersect. Replicas move meanwhile, but `status` often shows "planning". |
| A view's marker, a handshake's addresses and a client's routes | 11 KB and 40 KB at 1,000 servers; 12 bytes per shard and second (computed) | Once per refresh, connection and busy client. |

**Wrong guesses.** The layout was expected to be the first limit, but a commit's bytes were. The first runs of 1,000 servers failed the bound on allocations, because the simulator's own lookup of an address formatted one string per server.
