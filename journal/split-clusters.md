# Clients in a split cluster

## Problem

The audit on nine machines cut four servers off from the other five, while its client reached all of them. Every shard then has a
majority in one part, but 4,823 calls failed. A client stays with its home server, and that serves only its own part. It changed its home
after `ErrUnavailable`, at random and at most twice in 15 s.

The simulator missed this because its lasting faults affect at most F servers, and its client changed its home without a limit.
The audit's local faults had no split.

## Options

| option | verdict |
|---|---|
| Servers in the smaller part advise their clients to move | No client code, but every shard of the smaller part becomes unavailable, although it is healthy. Not built. |
| The session remembers a server for each shard | A view's later requests name no shard, and would reach a server that lacks its read set. Not built. |
| **The failure names the unreachable replicas, and the transaction continues at one of them** | Chosen. It keeps no state between transactions, and the client keeps its cache. It costs one more round trip per transaction during the split. |
| The client relays between the parts | It would be trusted with votes. |

So a transaction on shards of both parts fails: no server can coordinate it. The audit expected those to commit too, which no
design can do. It now injects splits itself, knows each probed shard's replicas, and excuses only the probes that span the parts.

Usually the named replicas are really down, and the request must fail fast. A client therefore waits only for dials that are younger than
50 ms, four round trips and a quarter of the failed request's duration.

`audit --faults split --duration 40s --rate 200` on an overloaded machine: four splits, 840 probes inside one part, none failed. The
longest stall was 2.7 s, of which 2 s is the time after which a server reports a shard as unavailable.

## Behind a load balancer

A client with one address and `DisableDiscovery` stalled for 2.5 s when its server paused. It never dialed the address that it was leaving,
and had no witness. It now dials a configured address again unless that is a server's own, and refuses a `Welcome` from the server that it is
leaving. The witness's connection becomes the new home connection, so a second dial cannot hit a paused server. In virtual time, with the next two
connections silent too, the transaction ends within 200 ms (`TestClientBehindOneAddressLeavesAPausedServer`).
