# When to lock, and a handoff in one round trip

## Problem

- With 1,024 transactions in flight, 30 to 95% took an [advisory lock](advisory-locks.md). Three conflicts, each within a second of the last,
  made an object hot, and every grant with a changed copy counted as one.
- On 120 machines the hottest depots missed their deadline, although the simulator's did not. The simulator's depot started on one shard.
  `bench regional --fleet tiny --single-depot --latency 2ms --jitter 2ms --rate 444` starts scattered, and a third of its transactions missed.

A trace of every lock showed the cause. A refusal names the keys of one shard, so the first requests queued for trucks and shipments, or on home servers.
Each held the depot for 40 to 100 ms, alone, and being the oldest they went first.

## Roofline

N clients that write one object L times a second wait N(R - 1/L) for a grant, if a lock lasts R. For 64 clients and 444 a second that is 48 ms at 3 ms,
240 ms at 6 ms and 500 ms at 10 ms. So a hot p99 of 135 ms needs a round trip below 4.4 ms, or `Call`.

## Decisions

- **Hot means a conflict rate.** Conflicts raise a score, and time and writes lower it. Losing wait-die on a cold key no longer leads to a lock.
- **Leaders redirect misplaced requests.** They cost a round trip outside the lock, instead of several under it.
- **Vote reports and invalidations keep the front end's copies current.** They replace [prefetching](lock-prefetch.md) with its three ages,
  its lookahead and its adaptive threshold for comparing other shards. A grant names the keys that it knows to be stale.
- **Without a backlog, a lock covers all shards.** Few wait for that round trip, and a stale copy would waste an attempt.
- **Automatic moves run between two batches.** The queue pauses for about ten round trips, instead of losing a chain of batches.
- **A client that lets a lease expire in silence gets no grant for 200 ms.**
- **Refusal on arrival counts the other clients' requests twice,** because their batches grow until their grants.

## Gain of each part

`bench reassign --concurrency 1024 --hot-uniform` on four shared cores, one run each. 141b739 had 1.17 runs and 1.25 frames per commit.

| per commit | locks | runs | frames |
|---|--:|--:|--:|
| before | 0.30 | 1.24 | 1.86 |
| hot above two conflicts per three writes; reads of a hot object show its prepared value | 0.19 | 1.22 | 1.67 |
| ... and no lock after one lost wait-die | 0.09 | 1.22 | 1.35 |
| ... but one conflict per three writes | 0.15 | 1.21 | 1.50 |

The stricter ratio gave Zipf depots 1.12 attempts per commit in the simulator, against 1.07. The adopted rule is the last row with a score that also drains.

The simulator, with 12 servers, 64 clients, 444 a second for 6 s, views, and 1% of the messages eight times as slow; seeds 1 and 2:

| depot, round trip | 533a87a | after |
|---|--:|--:|
| scattered, 6 ms | 13 to 20% miss | no miss, p99 1.6 to 1.7 s |
| scattered, 10 ms | 53 to 62% miss | **4 to 30% miss** |
| one shard, 6 ms | p99 693 to 704 ms | p99 658 to 669 ms |
| one shard, 12 ms | 0 to 14% miss | **0 to 14% miss** |

With the new copies but no redirects, the first row still missed 7%. A queue of 600 clients with one transaction each rose from 222 to 458 commits a second.
A silent client with 200 queued updates gave the others a p99 of 51 ms, and now of 18 to 21.

On real processes that share four busy cores, the command above now has no miss and a p99 of 635 ms (one run). The same cores do not hold
2,000 a second from 50 clients at a 1 ms round trip: they commit 1,630, and 9% miss.

## What failed

- Trusting the client's copies of other shards while there is no backlog: in `bench reassign --fleet tiny --rate 2500`, 40% of the locked attempts failed,
  and the p50 was 0.9 to 3 s. With all shards locked it was 36 ms, against 11 for 141b739 (one run).
- Reading a copy again after every invalidation never ended when two copies displaced each other from a full table of subscriptions.
- A time per member that included the round trip refused 3% of a queue whose p99 was 1.5 s.
- The benchmark drew a new truck of the *other* depot whenever the hot depot's roster had changed. That is a cold read under the lock for each such member,
  and a longer queue makes more rosters stale. It now keeps that truck, as its deployed function always has. This changes the workload, not the product.

## What remains

- A view of a depot with shipments on other shards refuses a batch or deadlocks with one, which costs the queue about 25 round trips. Without views and cold
  writers, the third row's p99 is 484 to 547 ms. A view should take a turn in the queue instead.
- `reassign` still needs 1.22 runs per commit. 141b739 queued the reads of a busy object at no extra request, and only such a reservation can match it.
- In a sudden overload, 98% of the refusals take under 10 ms, but their p99 is 0.8 s: the time per member is known only after the first large batch.
- A lock request does not declare adds.
