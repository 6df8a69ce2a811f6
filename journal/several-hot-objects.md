# Updates of several hot objects are refused far below the limit (open)

## Problem

A model-run test offered updates that each write 2 to 5 of 3 to 50 hot objects. Up to 27% were refused at 1,000 to 1,500 a second, although the functions took no time.

A request waits in the queue of its most requested key, and a batch has one client's requests in one queue. With C clients and K keys there are up to C times K batches, which
conflict with each other, so a wait lasts C times K turns. Each turn also locks the other shards, and loses wait-die 8 to 60 times.

The limit is the same workload with one more object that every update writes: one batch per client, and one round trip per turn.

## Options

| option | verdict |
|---|---|
| The leaders merge queues whose locks keep restarting | Not built. The merged queue has no restarts, so nothing tells when to split it, and a leader cannot see whether a client has several requests to batch. |
| A request joins any waiting request of its client that it conflicts with | Not built. One transfer would join two hot depots. |
| **While over a quarter of a client's requests conflict with a waiting one in another queue, all on a connected set of keys also lock one of them** | Built, and removed again, because it [couples the objects](#why-it-was-removed). It is `client/txn/lock_groups.go` in 2174efd5, and needs no new message. |

The shared key is the one with the lowest hash, so that the clients agree without a message.

## Results

The simulator, with five servers and a round trip of 3 ms, for 4 s from a cold start. Cells are p50 and p99 in ms, and refusals, of one seed.

| objects per update, clients, rate | without | with a shared key | limit |
|---|--:|--:|--:|
| 3 of 10, 64, 1,000 | 1,288; 2,697; 1,077 | 156; 1,554; 0 (four seeds) | 113; 251; 0 |
| 3 of 50, 64, 1,000 | 799; 2,482; 0 | 392; 1,564; 0 (four seeds) | 115; 258; 0 |
| 2 of 10, 8, 1,000 | 279; 580; 0 | 26; 181; 0 | 25; 76; 0 |
| 3 of 50, 8, 1,500 | 1,088; 2,793; 901 | 33; 265; 0 | 26; 83; 0 |
| 5 of 20, 16, 1,000 | 816; 1,954; 0 | 40; 522; 0 | 38; 122; 0 |
| `Call`, 3 of 50, 8, 1,500 | 570; 1,153; 260 | 304; 825; 0 | 9; 25; 0 |
| `Call`, 5 of 50 by Zipf, 8, 1,000 | 627; 1,198; 478 | 732; 1,867; **141** | 9; 26; 0 |

The p99 is the first two seconds, in which the clients notice the overlap. In runs of 12 s, 64 clients have a p50 of 122 to 131 ms.

`bench regional` on eight cores of a busy machine, three alternating runs: 18,900, 23,500 and 23,500 a second with shared keys, and 19,700, 22,500 and 24,300 without.

## What failed

- Sharing the key that a leader had last named in a redirect. Most redirects only name a leader, so the clients kept disagreeing: 256 workers on 2 of 10 objects committed 9,400 in 0.7 s, instead of 16,600.
- Ignoring requests whose keys had equal counts delayed the start: a p99 of 2.0 s instead of 1.6.
- Forgetting the keys whenever there were too many. Each new table was small at first, so `bench reassign --fleet tiny --clients 4` shared keys again and again, and one run of two lost 14%. A full table then stayed for 10 s.

## Why it was removed

A model-run test on real processes showed that one object's trouble then reaches all others, which breaks two promises that separate queues keep.

- **A slow object delays the others (P27).** With 30 workers of 30 ms on one of six objects, 64 to 85% of the updates that never touched it were refused, instead of none. The sharing never stopped, because it made the waits longer.
- **[One pending batch](pending-batch-locks-other-shards.md) locks all objects (B5),** after the loss of a shard and its coordinator, in two of three runs. That follows from batching transactions with no object in common.
- **The shared key can be on a lost shard (B5).** 50 to 73% of the updates on healthy shards then failed. Forgetting the keys at a fault fixed that in the simulator.

Sharing only after a wait of 250 ms would make these rarer, but not impossible. It cost 256 workers four fifths of their commits, and raised the first seconds' p99 to 2.1 to 2.5 s.

## Next idea

An application can reach the limit, with the same coupling, by writing one common object in each such transaction. Without that, only cheaper turns help: most are spent on restarts and on locking the other shards.

## Test

`TestUpdatesOfSeveralHotObjectsAreNotRefused`, expected to fail.
