# Hot objects

[Advisory locks](advisory-locks.md) have since replaced the reservations and holds described here.

About 2,000 transactions a second read and write one of 50 depots. By Zipf(1.0) the hottest gets 444 of them.
Optimistic transactions answer that with a retry storm. Plain read-modify-write code can commit on one object only
one transaction after another, so the question is how long one turn takes: it must stay well under 2.25 ms.

## Each mechanism by itself

Each row adds one mechanism to the row above. They were switched off with `go build -overlay` on commit de1807f;
the product has no such switches.

The development machine was too busy for latencies, so the first table comes from the simulator
(`contentionScenario` in `internal/sim/reassign_test.go`): the production code with no CPU time, 256 shards, 0.5 ms per sync,
5 simulated seconds, one seed. The hot set moves every 2 s. Times are in ms, and attempts per commit in brackets.

| | one depot, 64 clients, 0.1 ms per hop: txn/s | 2,000 txn/s on 50 depots, 0.25 ms per hop: p99 | the same, 60 servers, 0.5 ms per hop: p99 |
|---|--:|--:|--:|
| backoff alone | 725 (4.6), slowest 4,096 ms | 1,044 (4.3) | 3,473 (12.6) |
| invalidation | 722 (5.0), slowest 5,145 ms | 1,057 (3.8) | 3,342 (11.4) |
| reservations | 607 (1.01), slowest 110 ms | 594 (1.01) | 2,638 (1.02) |
| handing over prepared values | 982 (1.01) | 16.5 (1.01) | 512 (1.02) |
| dependent votes | 2,597 (1.02) | 9.2 (1.01) | 122 (1.02) |
| direct route | **4,722** (1.02) | **8.6** (1.01) | **23.9** (1.02) |
| direct route without dependent votes | 1,135 (1.01) | 11.3 (1.01) | 360 (1.02) |

Real processes: `qgraph bench hot --duration 4s --warm-up 1s` at commit 0ee9c6d, three alternating runs, with a load average of 170 to 250
on 32 cores. Only the attempts and the large differences mean anything.

| | txn/s | attempts per commit |
|---|--:|--:|
| backoff alone | 53, 23, 29 | 20 to 23 |
| invalidation | 31, 30, 18 | 19 to 24 |
| reservations | 164, 148, 111 | 1.01 to 1.02 |
| handing over prepared values | 303, 228, 211 | 1.01 |
| dependent votes | 278, 281, 211 | 1.02 to 1.04 |
| direct route | 328, 177, 413 | 1.03 to 1.05 |
| counters | 842, 716, 1,024 | 1.00 |

The last two mechanisms do not stand out from that noise. In pairs of runs made when they were written, at load averages of 100 to 180,
dependent votes gave 269 → 432, 235 → 422 and 351 → 846 txn/s, and the direct route 751 → 1,079.

- **Backoff alone** looks fast in the simulator only because one lucky client commits again and again from its cache
  while the others starve, and because failed attempts cost no CPU there.
- **Invalidation** does nothing for a hot object, whose copy is stale again before the commit arrives. It matters for
  all other objects: at 10,000 txn/s from 5 clients it takes attempts from 1.90 to 1.01 ([vector-clocks.md](vector-clocks.md)).
- **Reservations** end the storm and the starvation, but are slower: a turn is a whole transaction, eight hops and a sync.
- **Handing over the prepared value** overlaps the next client's round trip with the commit. A turn is then the commit:
  four hops and a sync.
- **Dependent votes** take the sync out of the turn. What remains is leader, home, client, home, leader.
- **The direct route** takes the home server out: two hops. That is the floor for code that runs at the client. It gains
  little without dependent votes, because the commit is then the longer chain.
- **Counters** have no turn at all.

## Dependent votes (0297ea5)

The first design let the next `Prepare` wait for the previous decision, which needed no new safety rule. But a turn of four
hops and a sync is 2.5 ms at a round trip of 1 ms, so the hottest depot's queue grew without bound.

The vote is now appended at once. The difficulty is a new leader, which finds a vote whose dependency is already decided,
and must know how. Looking up the outcome record was rejected, because records are forgotten. Instead the aborts of
dependents are logged *before* the abort of their dependency, so that in every prefix of the log a decided dependency of an
undecided vote has committed. `spec/dependency` checks this in 42,472 states and catches five mutations. Two mutations of the
real code (answering inquiries early; no cascade after a `Revoke`) were each caught by the simulator within 350 seeds.

The cost is that an abort takes its dependents with it: attempts rise from 1.01 to 1.02.

## The direct route (de1807f)

With dependent votes a turn took 2 ms at a round trip of 1 ms, or 2.5 ms if the home server had to forward the commit:
over 90% utilization of the hottest depot. The first simulations, on 5 servers, hid that (p99 25 to 28 ms), because a fifth of all
hops are local there and nothing is forwarded. On 60 servers the p99 was 122 to 176 ms.

| option | hops per turn | verdict |
|---|--:|---|
| chain the transactions inside one client | 4 per batch | not built: with 200 clients a batch exceeds 1 only when 200 transactions wait |
| pass the value from one home server to the next | 3 | not built: a new kind of version, and a token that can be lost |
| connect to the leader, which coordinates | 2 | not built: losing that replica set would leave locks on healthy shards |
| connect to the leader, which forwards but prepares its own shard | 2 | chosen |

A client connects on its second transaction with that object within 10 s, so 30,000 clients that each come once a minute
mostly keep to four hops. Over 40 simulated seconds on 5 servers, with the hot set moving every 10 s:

| p99 (slowest), ms | 200 clients | 30,000 clients |
|---|--:|--:|
| 0.25 ms per hop | 7.4 (14) | 8.0 (15) |
| 0.5 ms per hop | 14.0 (35) | 28.7 (81) |

## What does not work

**Distant clients.** A turn contains the client's round trip, so clients 30 ms away get about 33 commits a second from one
object, whatever the servers do. They need counters.

**A starved machine.** The same bound holds when hops are slow for lack of CPU. A ten-minute run at 2,000 txn/s with a load
average above 100 could not serve the hottest depots. The backlog grew to the driver's limit of 50,000, and goodput fell to 295 txn/s.
The first guess was a convoy: transactions that wait for a depot while they reserve or hold trucks. The simulator refuted it. With
10 ms per hop and the same overload, goodput stayed at 800 to 870 txn/s for 30 s, with or without holds (on 2,500 trucks it
did sink, from 480 to 300). The real run had 151,000 leadership handovers, which the simulator, with no CPU cost, does not show. Leaders now
refuse a read whose turn would come too late (b2f80a4); the same run then kept 750 txn/s, with 23,000 handovers.

**A closed loop with Zipf.** The hottest depot gets 1.1% of all transactions, so total throughput is at most 90 commits per
turn, and the workers pile up there. Capacity is therefore measured with `--hot-uniform`.

## Ten minutes on 50 hot depots

These figures were recorded in 2ea19be, before lanes and the tuning of the client and the log.

`bench reassign --rate 2000 --hot-fraction 1 --duration 10m --server-cpus 2 --server-memory 2GiB`, once each. The two runs went side by side
on disjoint cores of a 32-core machine, and shared its disk. From the second to the sixth minute, overload tests and imports used the other 14 cores.

| | target | 200 clients | 30,000 clients, in two drivers |
|---|--:|--:|--:|
| servers; cores, drivers included | | 5; 8 | 7; 10 |
| txn/s | 2,000 | 2,001 | 2,003 |
| attempts per commit | 1.1 | 1.006 | 1.007 |
| p50, ms | | 4.6 | 5.4 |
| p99, ms | 25 | 14.0 | 23.6 |
| p99.9 and slowest, ms | | 40, 173 | 92, 266 |
| misses | 0 | 0 | 0 |
| largest clock, in every minute | flat | 16 | 16 |
| largest server at 0, 2, 6 and 10 minutes, MiB | flat | 308, 535, 610, 581 | 313, 507, 564, 565 |
| leadership handovers | | 0 | 0 |

The targets are met over the whole run, narrowly with 30,000 clients, but not in every second: the p99 exceeded 25 ms in 26 of 600 seconds with
200 clients, and in 122 (in one of the drivers) with 30,000. Memory grows for about six minutes, and is then level.

## In the simulator

Recorded in bffe1f0. The simulator shows what the protocol allows when no CPU is short. With 2,000 txn/s on the 50 depots for 40 simulated seconds and
0.5 ms per sync, attempts per commit are at most 1.01:

| hot p99 (slowest), ms | 200 clients | 30,000 clients |
|---|--:|--:|
| round trip 0.5 ms | 7.4 (14) | 8.0 (15) |
| round trip 1 ms | 14 (35) | 29 (81) |

## Real runs on an overloaded machine

These ran on 32 cores that were shared with other work, with 5 servers:

| target | `qgraph bench ...` | measured | load average | met |
|---|---|---|--:|---|
| 2,000 txn/s on 50 depots: 1.1 attempts, p99 25 ms | `reassign --rate 2000 --hot-fraction 1 --clients 200` | 1.01 attempts, p99 27 ms, slowest 63 ms | 68 | nearly |
| | the same | 1.17 attempts, p99 2,130 ms | 93 | no |
| | the same with `--duration 10m` | 1,234 txn/s at 2.2 attempts, the rest refused; 556 MiB per server after 100 s, 616 MiB at the end | 35-186 | no |
| the same from 30,000 clients | two parts, each with `--rate 1000 --clients 15000` | 922 txn/s at 2.9 attempts, the rest refused; 772 MiB, then 806 MiB | 35-186 | no |

Distant clients, failures and wide writes, on the same shared machine with `--server-cpus 3`, one run of 6 to 15 s each (recorded in bffe1f0):

| target | `qgraph bench ...` | measured | load average | met |
|---|---|---|--:|---|
| clients 30 ms away, plain code | `hot --client-round-trip 30ms --concurrency 16` | 30 txn/s at 1.01 attempts: one per round trip | 74 | |
| clients 30 ms away, counters | `reassign --rate 2000 --hot-fraction 1 --clients 200 --client-round-trip 30ms --counters` | the full rate at 1.00 attempts, p50 70 ms, p99 95 ms (487 ms at a load of 125) | 86 | |
| a hot depot commits while other leaders fail | `hot --servers 7 --concurrency 8 --fault kill` | 1,016 to 1,181 commits in every second, longest gap 21 ms, no error | 79 | yes |
| a 1,000-object write commits within 1 s | `reassign --rate 3000 --wide-rate 1` | slowest of 14: 432 ms, at 2.1 attempts; none committed at a load of 155, where small ones were refused too | 83 | yes |

T8 at a tenth and a fortieth of its size, p99 in ms:

| `board --view-depots 1 --position-rate 0 ...` | views | commit to visible | reassign, without and with boards | load |
|---|--:|--:|--:|--:|
| `--rate 4000 --view-rate 600 --watchers 3000` | 354 | 268 | 34, 221 | 64 |
| `--rate 1000 --view-rate 150 --watchers 750` | 57 | 154 | 15, 51 | 90 |

In two other runs the first row was an overload, with most transactions refused. Confined to 14 cores of a quiet machine,
beside the two ten-minute runs, it gave 172, 207, and 83 and 115.
