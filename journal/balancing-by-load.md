# Balancing by load

## Problem

With hashing, every shard had the same load, so the controller balanced counts and bytes. Once a depot is one shard, load is as uneven as
the depots: 2,000 depots on 1,024 shards leave about a seventh of the shards without one, and the hottest depot alone is more than a
mean server of 120.

## Decision

- Leaders report their accesses and their last index. A shard's load is the second lowest of seven windows of 5 s.
- A server 25% over the mean hands busy shards to idle members of their replica sets, until it is within 10%.
- A server whose replicas are 50% over the mean exchanges busy replicas for idle ones. An exchange keeps the byte weights and the peer
  limit, so the older rules have nothing to undo. Load added to the byte weights (not built) would move everything back when the load ends,
  or when a new controller has measured nothing yet.
- `Layout.finished_inputs_digest` stops the evening of leader counts until the servers or their health change, for the same reason.

`TestSkewedLoadIsBalancedAndStays` gives the shards of two neighbouring leaders six times the load. Figures are the busiest server over the mean:

| servers | leaders | replicas | plans | handovers | copies |
|---|---|---|--:|--:|--:|
| 5 | 2.00 to 1.09 | 1.00 | 1 | 186 | 0 |
| 20 | 4.05 to 1.15 | 2.00 to 1.34 | 1 | 126 | 448 |
| 21 in 3 zones | 4.08 to 1.25 | 2.05 to 1.37 | 1 | 113 | 446 |
| 120 | 5.83 to 1.30 | 2.88 to 1.34 | 1 | 67 | 136 |

## Real processes

Eight servers with 64 shards, and `bench regional --groups --fleet tiny --hot-period 0 --hot-fraction 0.9 --transfer-fraction 0 --truck-transfer-fraction 0 --clients 4 --rate 1500`
for 90 s, once. The busiest server handled 1.74 to 1.81 times the mean of `Prepare`s. After about a minute one plan made 8 handovers and copied nothing, and the ratio
stayed at 1.36 to 1.39. The busiest server then led a single shard, so no plan could do better. No request missed, and nothing needed a fix.

## What failed

- One pass per plan took 8 plans and 334 handovers on 20 servers, since a receiver must pass shards on along the ring.
- Copying only shards with 3% of a server's load copied nothing on 20 servers, where each has 256 replicas. The bound is now twice the mean shard.
- Windows timed by the controller's steps were off by up to a fifth, because a report can be a second old. Leaders kept moving under a
  constant load. Each window now uses the times of its leader's reports.
- On 20 saturated machines, 1,850 handovers in 30 s came with 525 changes of configuration. The likely cause is loads measured while
  stalled servers handed their shards over, so a degraded server discarded the measurements. A large cluster nearly always has one, so
  [it now stops only the exchange of replicas](load-stays-on-few-servers.md).
