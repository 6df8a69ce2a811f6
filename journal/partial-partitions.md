# Partial partitions: nested relays

## Problem

Of seven servers, s1 reached only s7, and s4 only s2. Each reached all healthy servers through one relay, so each kept its
quorums, its leadership and its share of the commits to coordinate. But they needed two relays to reach each other, and a
relay forwarded only on a direct link. Every commit that a healthy server gave to s4, on a shard that s1 led, failed.

The general fault: elections, routes and the choice of a coordinator all assume that reachability is transitive, and one hop
of relaying does not make it so. With a chain, such as s1 - s4 - s2, s1 even had a quorum that most servers could not see.

## Why the simulator and the audit missed it

The simulator cut a few random links, for at most 4 s, and checked progress only after all faults had ended. The one scenario
that required commits during a partial partition had a single faulty server, for which one relay is always enough. This fault
needs two servers that each lose most of their links, for longer than the 2 s after which requests fail. The audit cut
either all links of a server or half of them, briefly; it now also leaves two servers with one link each.
Four of those faults did not expose the old code. The audit judges only stalls of 5 s, and most updates still committed.

## Options

| option | assessment |
|---|---|
| A server with few direct links gives up leadership and clients | Not built. In a large cluster a server monitors only its replication peers, so it does not know its connectivity. With most servers down, every survivor would qualify. HTTP clients cannot be told to move. |
| Link-state routing | Not built. It also uses one-way links, but every failure of a server floods a report from each of the others. |
| A relay's own links may be relayed | Chosen. It needs no new message: a relayed batch is put into the batch of a link, whatever path that has. |

A suspected link used to try one random relay every 200 ms, which takes a second on average if one of five works. It now sends one
numbered batch directly and through eight relays every 100 ms. The receiver drops the duplicates, and answers through the first relay.
A server whose links all work in one direction only is cut off, and its clients move.

## Results

Failing seeds (`go test ./internal/sim -run TestTwoServers -seeds N`, which runs N/50):

| scenario | before | after |
|---|--:|--:|
| s1 reaches only s7, and s4 only s2 | 100 of 100 | 0 of 100 |
| random links of two servers, one-way ones included; 5 servers | 23 of 100 | 0 of 1,000 |
| 7 servers | 16 of 100 | 0 of 1,000 |
| 16 servers | 11 of 100 | 0 of 1,000 |
| 7 servers, and the links change every 50 ms to 2 s | not run | 0 of 500 |

On real processes (`TestNoUpdateFailsWithTwoPartlyConnectedServers`, one run), the first partition used to fail updates with "no
reachable leader". Now none of 57,635 fails, and the slowest takes 116, 283 and 278 ms in the three partitions.

A relayed server keeps its leadership, so its one neighbour carries its traffic. That cost was not measured at saturation.
