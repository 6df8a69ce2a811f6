# Placement before the first transaction

## Problem

At the peak on 120 machines, 18% of the first minute's transactions missed. While shipments were being created, placement stayed at 1.8 shards and 0.3 moves per transaction.
All figures below are from a shared 32-core machine: five servers on eight cores, and the driver on four. The peak on many machines has not been repeated.

## Why a cold start misses

Learning needs several transactions per object. On the large fleet at 10,000 a second, commits averaged 3.94 shards over the first 20 s.
That alone caused no miss. The hot depots do: a batch on a scattered depot takes 5 to 15 shards, and its queue grows until the companions have arrived.

The simulator had 12 servers, 64 clients and four depots, the hottest at 444 a second, for 8 s. Cells are that depot's p99 and refusals, for one seed:

| round trip | scattered, no moves | scattered | in groups from the start |
|---|---|---|---|
| 2 ms | 556 ms | 419 ms | 66 ms |
| 6 ms | 2.7 s, 1,864 | 2.1 s, 579 | 777 ms |
| 12 ms | 2.8 s, 2,876 | 2.6 s, 1,266 | 2.5 s, 3 |

I had suspected the moves. They only help; they came late. A truck needed 12 samples, and then waited 750 ms for others. With 6 s runs:

| samples, delay | 2 ms: p99 | 6 ms: refusals | moves at 2 ms | p99 at 6 ms if already in groups |
|---|--:|--:|--:|--:|
| 12, 750 ms | 445 | 591 | 541 | 543 |
| 4, 750 ms | 393 | 254 | 562 | 543 |
| 12, 200 ms | 333 | 369 | 612 | 713 |
| 4, 200 ms | 227 | 5 | 639 | 713 |
| 2, 200 ms | 207 | 0 | 951 | 713 |
| 2, 50 ms | 208 | 0 | 991 | 873 |

Two samples also attract the trucks of other depots. A short delay costs the steady state, because each attempt interrupts the queue. So 4 and 200 ms apply only to objects without a group.
For those, 100 and 50 ms were worse again (192 and 174 refusals). Data without references can still miss in its first two seconds at 6 ms.

Moves and imports were already background work. Only the benchmark's load step was not marked, and it now uses the import's loader.

## An import groups what its references link

| option | outcome |
|---|---|
| Containers and their elements, as moves use them | Needs references both ways. A table from another system has them one way. Not built. |
| Connected components, without hubs | One reference per shipment to a customer joins everything. Not built. |
| **Components label by label, up to a size limit** | Labels with the fewest referrers per referent go first. A label joins nothing where the result would be too large. |
| The same with an external sort | Constant memory, but a pass per level and much more code. The tables are mapped files instead, which are slow once they exceed memory. Not run beyond 2.3 million objects. |

Where two one-way labels compete, the one with fewer referrers wins, which may not be the one that transactions follow. Automatic placement then corrects it.

`qgraph import` of 450,000 rows, one run each:

| | b69ded6 | now |
|---|--:|--:|
| no references | 2.6 s | 2.2 s |
| references | 2.9 s | 6.5 s |
| references and `--group-field` | 5.9 s | |

So placing costs a tenth more than declared groups, which read each key and write its forwarding record. The benchmark's load of the large fleet rose from 8-10 s to 31-44 s:
it also went from 32 connections to one. A restore already created each object in its group, and a test now counts its moves.

`bench regional --fleet large --latency 1ms --warm-up 0s`, with plain code, one run each. Other work on the servers landed between the runs, except in the first pair.

| | shards per commit | p50 ms | p99 ms in seconds 1, 2, 3, 5 and 10 | misses |
|---|--:|--:|---|--:|
| 10,000 a second, before | 3.94 | 19.6 | 46, 49, 46, 35, 48 | 0 |
| ... with the import's groups | 1.10 | 12.2 | 47, 31, 27, 24, 24 | 0 |
| 15,000 and 300 views, before | 3.94 | 38.7 | 162, 127, 95, 58, 144 | 0 |
| ... with the import's groups, and separate moves (c8ae028f) | 1.10 | 26.2 | 350, 159, 75, 113, 84 | 0 |
| ... and transfers in their own commit | 1.19 | 18.1 | 162, 70, 75, 54, 50 | 0 |

Server CPU per commit did not fall in these runs (495 to 516 us, and 334 to 390). Below saturation a third of it is system calls, and five servers have every shard.

## New objects

The front end cannot tell a creation from a blind write, so it reads the directory, as a declared group does. It does so only if the commit links the object with one that is
visibly placed. No rule inside one transaction tells a truck from a tariff, so each shard has a bounded share of the joins.

With half creations and half reassignments, placement reaches 1.49 to 1.51 shards and no moves, instead of 1.8 and 0.3. That is the floor: a creation must write its directory (P1).

A model-run test later measured 1.60 shards and 0.08 moves on five servers. The first guess, a busy machine, was wrong: a log of each decision showed that the bound refused 30% of the joins.
A busy client sends such a commit to the leader of its depot, so a front end saw the joins of only a fifth of the shards, each at five times its share in the cluster. The bound of a shard at its own leader now
grows with the number of servers, up to 1/8 of the joins, if the commit changes the anchor. A tariff that is only read keeps 1/64. The same test then had 1.50 shards and no moves (one run; two before).
The cost is that an object which every creation changes and refers to can attract an eighth of them. `TestNewObjectsJoinTheirDepotsAtTheDepotsLeader` had 60% joined without the change.

## Transfers

One transaction in ten moves a shipment. With a later move that was 22% of the servers' CPU (212 us against 165 with `--transfer-fraction 0`).
Three alternating runs of 5 s after 8 s, on the small fleet in a closed loop:

| | txn/s, thousands | p99 ms | server CPU us | messages | `Prepare`s |
|---|--:|--:|--:|--:|--:|
| a sample and a later move (c8ae028f) | 25.1, 26.2, 26.9 | 28, 27, 25 | 210, 184, 186 | 10.5 | 1.42 |
| **in the transfer's commit** | 29.0, 28.2, 28.1 | 23, 23, 23 | 173, 178, 183 | 8.9 | 1.27 |

Shards per commit rise from 1.10 to 1.22, because the directory now counts. The separate moves also had stalls of 80 to 180 ms in three of six runs, which I did not explain.

I first removed this variant, after runs with a warm-up of 2 s: 227, 217 and 229 us against 206, 223 and 203. That baseline moved only the shipments that left the larger group,
and the runs ended before it met the others again.

## Blind writes under an index

The front end guessed that such a write changes no entry, which is wrong for every creation: 18 refusals in 20. It now always reads the body. That is local if the commit
has one shard and the client sends it to the leader, and otherwise one more round trip. I did not measure that cost. The guess, its retry and its special case for unique indexes are gone.

## A shorter delay, again

The p99 of a scattered depot is set by its first 400 ms. With 12 seeds each, a delay of 100 ms instead of 200 lowered its median at 2 ms from 202 to 198 ms, and its maximum from 275 to 234. At 6 ms it raised
the median from 1,010 to 1,190 ms. So 200 ms stays.

## A grant waits for its members' reads

A trace of the scattered depot showed grants that named a truck as stale, because the previous batch's vote on it was still to come. Each member then read that truck, and then its shipment,
in turn under the lock: 8 ms per member, where the vote needed 2. A grant had waited only for objects that nearly every batch writes. It now also waits for those that a member has read.

Cells are the hottest depot's p99 in ms at a round trip of 2 ms, in `TestHotDepotsMissNothingAfterALoad`, whose limit is 250. The rows after the second add to it, and none of them was kept.

| | seeds | median | maximum | over the limit |
|---|--:|--:|--:|--:|
| before | 80 | 214 | 351 | 19 |
| **wait for the members' reads** | 80 | 164 | 251 | 1 |
| a lock without batch does not fetch the referents that it has compared | 80 | 161 | 237 | 0 |
| the first moves wait for 8 companions | 60 | 169 | 241 | 0 |
| ... and start after 50 ms, with the second comparison below | 60 | 165 | 356 | 2 |
| a lock without a queue compares its reads again after a prepared value | 60 | 170 | 289 | 4 |
| a locked view pauses the queue until its refresh ends | 66 | 161 | 251 | 1 |
| a commit under an expired lock is refused before any shard votes | 66 | 160 | 297 | 1 |

Any change of timing draws the tail anew, so these maxima show no gain. With 12 seeds, the adopted rule had a median of 151 instead of 199, a wait for every pending referent 177, and one for every pending write 211.
At 6 ms the rule gains nothing (1,035 and 1,029, 6 seeds), nor in groups at 14 ms (1,974 and 2,295, 6 seeds; 2,115 with 12).

**The tail is views of the whole scattered depot.** One that runs as an update locks 50 shards and stops the queue for 20 to 40 ms, and half of them do so again: the batch in flight passes their locks
on the trucks. The second comparison cut those reruns from 83 to 23 per 94 views, but made each longer. A read-only view fails its validation in the same way, in one trace ten times in a row.
Both should first take a turn in the depot's queue, and only then lock the other shards.
A later simulation of one scattered depot, without moves or delay spikes, did not reproduce that: of 46 views one ran four times, and in a group they run up to three times too.
With delay spikes and 444 reassignments a second, it does: 47 to 81% of the views that run as updates need a third run, against at most 11% in a group (nine seeds).
`TestViewOfAScatteredHotDepotStopsItsQueueOnce` is expected to fail.

**Moves were a wrong guess for long round trips.** In groups at 14 ms, the p50 is 1,080 ms, and 990 without any move. A client's turn comes after those of 63 others,
so [the roofline](lock-handoff.md#roofline) is a p99 of 750 ms. A turn took about 22 ms instead of 14, and no single cause of that difference had over a tenth of the time. Nine in ten of those moves
take one shipment to a cold depot. Only `Call`, or fewer clients per object, changes the order of magnitude.
