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

## Advisory locks without a backlog (22a3e50)

`qgraph bench regional --servers 20 --hot-uniform --concurrency 1024` with `--no-automatic-placement` cost 704 us per commit on an idle
machine, against 480 for 141b739. The counters showed why: with 1,024 transactions in flight, many ordinary depots count as hot, and
about half of all commits held an [advisory lock](advisory-locks.md). Two mechanisms meant for a long queue applied to each of them:

- The commit suspended [flush pacing](flush-pacing.md) on its leader and its coordinator. 141b739 did that only for an object with a backlog.
- The front end [prefetched](lock-prefetch.md) every referent. It first asked the referring object's shard, which is wrong without groups.

Both now require a backlog: three requests waiting at once within the last second. Only an object with a group suggests a shard.

One run each, of 4 s after 6 s of warm-up, on 32 cores that other work saturated. The CPU time of one binary varied by up to half
between series, so only adjacent runs compare. The counts were steady.

| per commit | server us | client us | frames | messages | loop iterations | redirects |
|---|--:|--:|--:|--:|--:|--:|
| 141b739 | 482 | 221 | 10.2 | 64 | 0.65 | |
| placement off, e66f294 | 872 | 324 | 17.6 | 83 | 1.79 | 2.9 |
| placement off, 22a3e50 | 672 | 330 | 11.6 | 67 | 0.69 | 0 |
| `--groups`, e66f294 | 533 | 270 | 9.5 | 24 | 1.03 | 2.0 |
| `--groups`, 22a3e50 | 462 | 274 | 7.6 | 22 | 0.38 | 1.9 |

In a prototype with placement off, pacing took 903 us to 807, and the prefetch changes took that to 673.

The cost: in `TestHotDepotsMeetDeadlineOnLoadedMachines/uniform_slow`, seeds 1 to 5, the hot p50 rose from 434-504 ms to 456-589, and
the p99 from 0.94-1.11 s to 1.05-1.32. With prefetching for every lock, that p99 was 1.05-1.26 s.

### Wrong guesses and dropped changes

| guess | experiment | result |
|---|---|---|
| Referents | a budget of 32 per tick instead of 256, `--groups`, one run | 31 to 18 KB and 550 to 507 us, but 2.9 to 3.5 requests |
| Direct routes lose the batching | none above six calls in flight, as in 141b739; `--groups`, two runs | 8.0 to 7.8 frames; 2 to 9% less server CPU and 9 to 15% less client CPU. Dropped: it adds a round trip on a real network |
| Too many locks | a grant with a current copy cancels a conflict; 8 servers, `--fleet tiny`, 100 in flight | 1.0 to 0.7 locks per commit, no gain in CPU, and a p99 of 81 ms instead of 68 |
| The same | a `conflictWindow` of 150 ms instead of 1 s, one run each | 507 to 417 us with `--groups`, no gain with placement off. Not adopted: untested with slow networks |

### What remains

- With placement off, a commit still costs the servers 39% more than in 141b739, and the client 49% more.
- `bench reassign --hot-uniform --concurrency 1024` on five servers gained nothing measurable: 346 to 410 us against 197 to 238 for 141b739,
  and twice the client CPU, in three runs. It has as many messages, but 2.0 frames instead of 1.4, and 1.27 runs instead of 1.14.
- No single function explains either in the profiles. The likely cause is that half of the commits still take a lock. That is a request
  of its own to the leader, and its commit is sent at once, whereas a reservation was part of a read.
- With `--groups`, system calls were 40% of the servers' time before the change, so a third of the messages does not mean a third of the CPU.
- Prefaulting a growing heap takes up to 11% of the servers' time in such short runs.

## Towards 100 us with settled placement (missed)

One commit of `regional` on five servers, profiled on an idle machine at 843fc1c with the changes below: 27,800 txn/s, p99 30 ms, 188 us
(`qgraph bench regional --groups --hot-uniform --concurrency 256 --pin-servers 0-15 --server-cpus 4 --warm-up 7s`, one run of 8 s).

| | measured, us | estimated bound, us |
|---|--:|--:|
| system calls: 3.2 frames, 0.19 syncs | 59 | 35, with two client frames |
| applying at five replicas | 22 | 8: 20 writes of two misses each, and the copies |
| `Prepare` and reads at the leader | 24 | 8 |
| front end and coordinator | 17 | 4 |
| decoding and checking requests | 11 | 4 |
| everything else: encoding, checksums, log, timers, garbage | 55 | 20 |

The event loop had 93% of that time, so each server used one core. 70,000 txn/s needs 71 us in the five loops together, which is below
this bound. So it also needs the system calls on other threads.

Changes, whose separate gains were below the noise of a busy machine. Two clusters that ran side by side, before and after, spent 481 and 447 us per commit in their loops:

| change | evidence |
|---|---|
| A checkpoint sorts each partition's changes, not all together | the sort had 4% of a profile that included a checkpoint |
| Followers prefetch whole entries and items, and apply 12 shards per flush instead of all that are due | `ApplyBacklogs` 43 to 31 us in that pair |
| Reads of up to 16 unlocked keys need no request or lock entry, and all keys of a request are prefetched | `evaluate` 35 to 24 us in that pair, part of which has only moved |
| A Bloom filter before the map of hot keys; usage statistics and unacknowledged commits in prefetched tables | built-in maps had about 2% |
| A write's content is checked without an allocation | 1.4% before |
| A status is copied outside the loop, and the collector's pacing no longer requests one | not measured |
| Allocations are sampled only with `--enable-profiling` | 0.7% before |

**Not built: a path without messages to itself.** Encoding, copying and decoding the local messages, and the coordinator's row, add up to an estimated 6 to 7% of
the profile. That is below what an optimization must gain, and it would be a second implementation that cannot run while the lanes are forked.

### `reassign` against 141b739

`qgraph bench reassign --pin-servers 0-15 --server-cpus 4 --concurrency 1024 --hot-uniform --warm-up 7s --duration 8s`, in turn, both with the profiler on:

| | txn/s | p99, ms | server us | client us | attempts | messages |
|---|--:|--:|--:|--:|--:|--:|
| 141b739 | 48,600; 52,200; 52,900 | 52, 47, 50 | 239, 221, 218 | 115 | 1.07 | 51.6 |
| 843fc1c | 37,300; 39,200; 36,300 | 71, 65, 72 | 281, 279, 298 | 180 | 1.22 | 56.5 |

The 14% more attempts would explain about half of the difference. In the profile, the front end and coordinator took 31 instead of 18 us, and allocation 23 instead of 13.
