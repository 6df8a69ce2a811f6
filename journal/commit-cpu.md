# The CPU of one commit in the state machine

**Problem.** The first version spent about 800 us of server CPU per commit on five servers, against a target
of 150, and its profile was flat. Each server's event loop alone took 77 us per commit.

## The roofline was wrong

The estimate of 50-100 us counted instructions and system calls. It left out memory. Measured on these
virtual machines (AMD EPYC, 1 MiB of L2 per core, a shared L3):

| | cost |
|---|--:|
| a dependent load from 1 MiB | 21-25 ns |
| from 8 MiB | 160-170 ns |
| from 512 MiB, with 4 KiB pages | 390-450 ns |
| the same with huge pages | 270-290 ns |
| the first touch of a page | 2.5 us; 14 us per 4 KiB when the host faults too |
| allocating 100 bytes | 100-120 ns |

So there is in effect no L3, and a commit costs what its cache misses cost. A server visits 1024 shards in
random order, and it allocated 13 KB per commit. With 20 shards the cost only fell from 774 to 588 us, which
ruled out per-shard state as the whole cause. A budget of 30 us per server is about 100 misses, the kernel's
included.

What one reassignment needs on five servers, with 4 shards and 200-byte values:

| | count |
|---|---|
| messages | 52 when each decision travels with the next vote: 8 reads, 4 prepares, 32 of phase 2, 4 votes, 4 decides; and about 10 deferred ones |
| syncs on the critical path | 1, at three replicas of each shard, shared with whatever else is in flight |
| bytes | about 1.8 KB to each server's log, and 2.5 KB received by each server |
| cache writes | 20, each at least two misses (slot and item) |

## Changes

Five servers and the driver on one 8-core machine, 512 in flight, no hot depots, one run each.

| change | txn/s | server CPU per commit | event loop, per server |
|---|--:|--:|--:|
| start | 6,365 | 774 us | 77 us |
| Frequent messages encoded into the link's buffer and decoded into reused structs; votes stay encoded until they commit; items overwritten in place in an open-addressed table; followers apply every 100 ms; decisions deferred 50-100 ms instead of 20; idle leaders ticked less | 8,413 | 571 us | 65 us |
| Huge pages for the heap | 8,066-8,245 | 521-550 us | |
| Prefetching each batch's shards, one level of pointers at a time; a flat table of subscriptions | 9,580 | 426 us | 44 us |

The first row of changes went in together, so their separate gains are not known. Huge pages alone, on 16
cores and alternating three times: 650-674 us before, 590-621 us after.

Removing allocations gained less than expected, because the misses only moved: a lookup in the new table
still cost 1.35 us for its two. Overlapping them was what helped the loop.

Prefetching brought a bug that lost writes. Bodies were stored at the end of a follower's batch, and a new
leader that applied an earlier ballot's entries never ended its batch. The simulator's quick set found it in
seconds, but the commit was published before that result was read, and was on main for a minute.

## Not built

- **Pooling the leader's per-vote state.** It lives for 50-100 ms, by which time it has left the cache.
