# A batch waits and does not die

## Problem

With its default transfers, `bench regional --single-depot --clients 50 --latency 0.5ms --rate 2000` had a p99 of 460 to 570 ms, against 134 without them.
A trace of every lock showed that shipments from other depots were not the cause. The cause was the truck that changes depot twice a second. Every waiting
transaction then finds its roster out of date, and its run under the lock uses other trucks than it has locked. That is ordinary: a run may depend on what it reads.

- The batch only *read* the trucks of its first runs. The next grant locked them as writes, and waited for that vote's decision, because the next
  `Prepare` would otherwise have died under wait-die. So batches stopped overlapping.
- The new truck was on another shard, and was read under the lock, followed by its shipment: four round trips in most batches.

`TestHotDepotWithChangingTrucksCommitsTwoThousandPerSecond` reproduces it. It uses a 2 ms round trip, which is about what real processes need for 1 ms.

## Decisions

1. **A batch is older than everything else.** Its wait-die priority is the negated time of its commit (`wire.NewQueuePriority`). So it waits for any earlier vote, in the same direction as for its
   dependencies. The grant's wait for conflicting votes is deleted. Batches of calls have that priority too.
2. **A dependent vote may overwrite what its dependencies have read.** It commits only after them, which `spec/dependency` already checks. The planted bug is `vote_passes_unrelated_reader`.
3. **Late reads on any shard join the next grants,** with their referents.
4. **A grant waits for the vote on a copy only if consecutive batches write that object.** A truck is such an object, and a shipment is not.
5. **A lease does not run out while the server works on a read.**
6. **A view's locks have one time on all shards.** A batch that started earlier passes them, instead of being refused.
7. **A move overrides only younger locks,** and those of wide, slow or starving updates only after a second. The limit on the lease that it could override is deleted.

## Gain of each part

Simulator, times in ms. The first table is the test above, with four seeds.

| cumulative | p50 | p99 |
|---|--:|--:|
| before | 180 to 195 | 414 to 511 |
| 1 to 3 | 90 to 136 | 249 to 319 |
| ... and wait for every pending copy that a run has read | 91 to 111 | 189 to 235 |
| 4 instead | 83 to 91 | 182 to 228 |

| part | scenario | before | after |
|---|---|--:|--:|
| 5 | `bench mixed` seed 141 at 2.5 ms: expired locks | 222 | 14 |
| 6 | `moving-hot-set` at 1.5 ms, three seeds: writers' p99 | 222 to 282 | 122 to 150 |
| 6 | ... expired view locks, each a deadlock | 78 to 116 | 0 to 4 |
| 7 | seed 135 at 2.5 ms: p99 of the large update | 265 | 79 |

Part 5 did not lower the p99 of seed 141, whose hottest root is saturated at that round trip. The "before" of part 6 already let batches pass, but each shard compared with its own time of the grant.
A batch then passed on one shard and waited on another, which is a deadlock.

On real processes, in three alternating runs on an idle machine, the p99 fell from 573, 475 and 461 ms to 283, 228 and 239.

## What failed

- Waiting for every pending copy that a run had read helped the test above, but hurt a depot at 444 a second and 12 ms: 5 to 562 misses of 3,500 in six seeds, against 0 to 94 before.
  A rerun rarely uses the shipment of its first run.
- Always or never waiting for a referent that is being read: a p50 of 1.0 to 1.2 s in that scenario, against 0.9 to 1.1 with the existing estimate. The estimate stays.
- Moving a hot object's companions after 100 or 250 ms instead of 750 gained a tenth at 2 ms. After 3 s it lost at 12 ms. The delay stays.
- **Provisional versions in grants** would remove every wait for a vote: the front end has the content, and lacks only the version. But a later member's write would then show a version
  below the real one of its predecessor, which breaks M1. Not built.

## What remains

**One depot at 444 a second and a 12 ms round trip is no better:** 0 to 166 misses of 3,500 in six seeds, against 0 to 94. The bound for 64 clients is a wait of 620 ms, and a lock lasts 20 ms instead of 12.
About once a second a cold truck's own writer commits between the copy and the vote. That aborts four or five batches, whose reruns lock all shards. Locking the cold objects a few grants ahead should prevent it.
