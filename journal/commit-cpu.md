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

- **Pooling the leader's per-vote state**, at first. It lives for 50-100 ms, by which time it has left the cache. That reasoning
  was wrong; see below.

## From 230 to 150 us

All figures are from `qgraph bench reassign --concurrency 1024 --hot-uniform`, with five servers and the driver on one 8-core
machine. At 8372233 the profile had allocation at 13%, system calls at 20%, built-in maps at 6%, and otherwise cache misses of
about 1% each. Even the table of routes, of 64 KiB, missed.

Runs of one binary differ by up to 25%, so single changes of a few percent do not show in the totals. The driver's CPU per commit
drifts in step, and a function's share of a profile is steadier still. Alternating runs, server CPU per commit in us:

| change | before | after |
|---|--:|--:|
| 0db763a: the coordinator's rows and decoded commits reused; the home server's subscriptions queued | 218, 246, 238 | 238, 245, 244 |
| b81aa09: the leaders' changes of the next table (before: with the first lanes) | 275, 276, 293 | 219, 259, 230 |
| 7c87f19: dense routes, prefetched calls, no answers to `Decide` | 231, 217, 210 | 215, 209, 199 |
| f486710: more prefetching (8 s of warm-up or more, from here on) | 194, 197, 193 | 196, 191, 180 |
| 8372233 against 7f01d41, which also has cheaper syncs, fewer subscriptions and no forking on this machine | 254, 225, 213 | 150, 146, 161, 141, 144, 154 |

The last row is 19,300-22,700 against 29,300-33,300 txn/s. So the cost fell by 35%, not by half, and sits at the target.

Each part of b81aa09 was then switched off with `go build -overlay`, on one thread per server, in one or two runs each:

| part | measure | without | with |
|---|---|--:|--:|
| Leaders apply chosen entries after a series of inputs, with six levels of pointers prefetched for 12 shards at once | `ApplyChosen`, share of the profile | 10.7%, 10.8% | 6.0%, 5.4% |
| Votes, locked objects and rows come from free lists | server CPU over driver CPU | 2.60, 2.66 | 2.55, 2.43 |
| Encoded `Accept`s share a buffer per log batch | `publish`, share | 1.8% | 1.2%, 1.1% |
| Subscriptions wait in a queue of 32 for their slots | `interest`, share | 0.4%, 0.6% | 0.4%, 0.9% |

The free lists are stacks: the vote that was closed last is in the cache however long it has lived. The queue shows no gain here
because these clients now rarely subscribe. While they did, the table's share was about 3.5% before and 2% after. The tables of
`internal/hashtable`, and showing a committed write without copying it, were not measured alone.

### What lost

- **No answer to `Decide`** (7c87f19, reverted in 514c1b6). On 2F+1 servers the coordinator sees each decision in its own watermarks. That saved 3 of
  52 messages, but its rows then lived for 250 ms: 141-161 us (mean 149) against 141-159 (mean 151), six runs each.
- **Profile-guided optimization:** 187, 199, 191 us against 194, 197, 193, for a first build of 40 s.
- **`GOGC` 100 instead of 300:** 186, 179, 182 us against 221, 169, 216 with the default warm-up of 3 s. But the difference is the first
  access to a growing heap, up to 13% of a profile, which a server pays once. Marking, at 2%, should triple for good.
- **Reusing received frames** was not built. They are half of what is still allocated, but an estimated two thirds of their bytes are log entries, which
  would have to be copied instead.

### Log entries and their frames

A follower's entries share the memory of the frames that brought them. So the last entry of an idle shard could keep a frame of hundreds of
KiB alive, uncounted. Each tick now copies, for a hundredth of the shards, the entries and undecided votes that have been in memory for one
to two seconds. Under load nearly all are dropped before that. A leader's pending vote still keeps the frame of its `Prepare`.

## Many undecided adds (b81aa09)

`qgraph bench hot --counters --clients 64` gained almost nothing from more transactions in flight. Each add visited all other claims on the
depot: to find conflicts, to check the bounds, and twice to release its own. An object now keeps the sums of its claimed adds and their
tightest bounds, and the exact check of S10 runs only if those leave a doubt. Five servers and the driver on 8 cores, txn/s:

| | 1,024 in flight | 64 in flight |
|---|--:|--:|
| 8372233 | 17,200; 14,700; 16,000 | 7,600; 7,600; 7,300 |
| all later changes, but always the exact check | 18,600; 17,300; 20,300 | |
| all later changes | 35,200; 32,100; 31,100 | 16,700; 16,300; 16,100 |

With 64 in flight a commit takes 7 frames, and system calls are nearly half of the servers' time.
