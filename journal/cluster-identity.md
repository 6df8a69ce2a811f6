# Cluster identity, addresses and init

## Problem

The code took an address for an identity. Each of these was reproduced on 141b739 with real processes:

| fault | cause |
|---|---|
| A client wrote to an unrelated cluster | After one failed search it accepted any cluster at a configured address. |
| Commands split their writes between two clusters | They used the first address that answered. |
| `status` counted another cluster's server as its own | It compared only server IDs, which every cluster numbers from 1. |
| A cluster never served after all its addresses changed | Addresses are in the layout, and changing that needs a quorum on shard 0. |
| Two servers could not swap addresses | Each one's new address "belonged" to the other. |
| Five concurrent `init` commands all failed, for good | Each overwrote the others' prepared layouts, so the servers started in different clusters. |
| A host name with three addresses failed while the first server was paused | Go's and Node's dialers stop at the first TCP handshake, which a paused server's kernel completes. |

The simulator has no addresses, handshakes or `init`: a server is an integer, and there is one cluster. The audit and the chaos
runs use one cluster on fixed loopback ports. One test even required that a client follows an unrelated cluster. The tests in
`test/e2e` now run several clusters, move servers between ports, and resolve names through a DNS responder in the test.

## Clients

| option | result |
|---|---|
| Never follow another cluster | Safe, and what TypeScript did. Every application needs a restart after a restore. |
| A restore keeps the cluster ID | Versions and attempts are scoped by that ID, so cached copies would validate against other data. |
| The layout and each backup list the ancestor clusters | Chosen. A list, because a client may be idle through two restores. |

A new client has no cluster to compare with, so it refuses addresses that lead to two. Dialing all of them would cost each
client a handshake per server. It dials only those that the first server does not list as members, which is usually none, and waits
400 ms for a silent one. If only a foreign server is up at that moment, the client cannot know.

## Addresses

| option | result |
|---|---|
| Gossip addresses in the layout, with a counter per server | A server with an old or empty disk does not know its counter. Rejected on paper. |
| An administrative request | A server that has heard only another cluster refuses all clients, so two clusters that swap addresses would deadlock. Rejected on paper. |
| Queries in the peer handshake; only a server's own statement is recorded, and hearsay is verified | Chosen. It needs no ordering, and an old binary just refuses the query. |

From the first start of five servers to a ready cluster at the new addresses, the tests take 1 to 2 s. With one seed that starts last,
or a lost disk, they take 7 to 9 s, mostly because a server waits 5 s after it has failed to update its layout entry.
A wiped server at a new address had a deadlock of its own: joining needs shard 0, which waits for that server (S12). It now takes the
layout without joining, if that lists its name and nothing answers as that member.

Clients race whole handshakes over a name's addresses. Peers race only the TCP handshake, because a second `Hello` to the same
server would replace the first connection. With one of three servers paused, a new client's first view took 103 ms instead of failing after 5 s.

## Init

Deriving the cluster ID from the arguments would make identical commands agree, but not commands that list the servers in another
order, and a recreated cluster would get its predecessor's ID. Instead the ID is a ballot, and the server with the lowest name is the single
acceptor. That needed no new request or file. Five concurrent commands finish in 0.4 s.

Starting one server first had a cost that showed only as an intermittent failure of a backup test. The others refused its dials
while they started, so it won most elections. Now `init` does not wait for its start, and a starting server delays a handshake instead of
refusing it. The median over 16 starts of the most shards that one of five servers led at first, of 32, was 11 on 141b739, 20 with the first version, and is 7 now.

Concurrent commands for different, overlapping sets of servers can still start two clusters, of which one lacks a server. That command
fails and names both. Two disjoint sets that know nothing of each other are two clusters; `init` refuses the second only if `--address` or `--join` relates them.
