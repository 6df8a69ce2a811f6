# The participant's share of a commit

**Problem.** Reads, validation, locks, votes and applying at five replicas took about 55 of a commit's 267 us, against 28 us in the prototype. The budget was 25 us and 3 allocations.

**Result.** The allocations are met: in `internal/testing/commitcost`, all five nodes together fell from 80 per commit to under 3, with the changes of the front end, the log and the cache.
**The time is not.** A profile of real servers on a busy machine still gave the participant 58 of 197 us, of which about 10 are the encoding and expansion of [deltas](deltas.md).

## The benchmark

`commitcost` runs five production nodes in turn on one thread, with 1,024 shards, 218,000 objects and 256 transactions in flight. Its clients allocate nothing. At the start, a commit on one shard cost
57 us, of which the participant had 30, and one on four shards 181 us.

It counts well and times badly. The same code takes two to three times as long in real servers, probably because their batches are smaller and the kernel evicts their caches. While other programs ran,
its time varied between 57 and 83 us. Two mistakes in its first version: a warm-up shorter than the life of log memory and outcome records counted their growth, and automatic placement
moved the objects of the four-shard load, which its clients did not follow.

## Changes

Server CPU is per commit of `bench regional --groups --hot-uniform`, in three alternating runs of 6 s in a sandbox that ran nothing else. The noise is as large as the gains.

| change | server CPU before | after |
|---|--:|--:|
| Reused requests, votes and lock entries; one path for reads; the leader applies its votes from memory; all keys prefetched; outcome records scanned without decoding | 198 (198-228) | 188 (180-206) |
| Followers prefetch for twelve replicas together and write at once; a vote that is its own decision is compressed from scratch memory | 167 (153-220) | 155 (153-174) |

The second change took the in-process benchmark from 70 to 58 us, in one pair of simultaneous runs, but the followers' own share only from 13.7 to 12.1.

- **Lock entries are in one pool per executor, not in the cache's slots.** Few are open at a time, so their index stays in the processor's cache. A word in the slot would have needed placeholders for absent and uncached keys, and pins
  against eviction. It was not built: opening, finding and closing entries now take about 2 us, which bounds its gain. A key is hashed for its prefetch, its entry and its write, which costs 1.3 us in all.
- **Reuse needs no reference counts.** A request that finishes in its first evaluation, and a vote without recovery or dependencies, are erased and reused. The garbage collector gets all others. Strings and bytes are never reused, so
  an object may outlive the vote that wrote it. The first free lists had fixed limits, and failed the simulator's check that an idle server releases its memory.
- **Reads have one path.** A second copy of the logic had answered uncontended reads without lock entries. With the pool, the general path is about as cheap.
- **Side tables stay.** Intents, usage, subscriptions and epochs each cost under 1 us. The first three are prefetched.
- **Followers still decode votes** with the generated code, into reused messages. That takes 2.9 us for four replicas, and a second parser could save about half.
- **Ticks** visit a list of the shards that a server leads instead of all 1,024, and executors merge their watermarks every 50 ms instead of every tick. On 20 servers at 5,000 commits a second, the participant's tick had been 8.5 of 1,105 us,
  and that scan 3.5. The gain was not measured. Skipping idle leaders altogether could save 2 us more, and was not built.
- **`leader` is eleven parts**, which form an acyclic graph. The largest has 28 methods, where `leader` had 181.

## What remains

The profile is flat. The largest entry is waiting for prefetched items (2 us), and no other function exceeds 1.5 us. The followers take 20 us, the Prepare 15, reads 9, the leader's applying 8, and prefetching messages 3.

## A measurement that misled

A profile that began a fixed time after the start also covered the final check of all objects. It showed reads at 22 to 55 us. They were 13.
