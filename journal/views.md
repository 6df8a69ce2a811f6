# Wide views beside busy writers

## Problem

A view that failed validation held its read set while its function ran again, for at most a second, and holds covered neither ranges
nor absent keys. Slow or wide views starved, and stalled their writers. Rules V1 to V3 of the design replace holds and
[atomic reads](atomic-reads.md), which last worked in d8f6cd4.

```sh
go test ./internal/sim -run TestViewsBesideWriters -v
```

Simulator, five servers, 1 ms round trip, no CPU time, one seed, 100 to 500 writes a second. Times are in ms. "Before" is d8f6cd4.

| scenario | idle view | view p50 before | after | writers' p99 alone | before | after |
|---|--:|--:|--:|--:|--:|--:|
| 16 scans and a `GetMany` | 53 | 423 (p99 2,092) | 64 (73) | 7.1 | 195 | 8.6 |
| 100 objects | 5.8 | 15 | 11 | 9.7 | 12 | 9.7 |
| 20,000 objects | 15 | 535 | 23 | 7.0 | 38 | 7.0 |
| 1.5 s over 60 objects | 1,506 | timeout | 3,017 | 13 | | 12 |
| keys inside values | 7.5 | 18 (28) | 15 (52) | 18 | 24 | 18 |
| ... and 2 s of computing | 2,008 | timeout | 4,052 | 19 | | 22 |
| scan of 20,000 | 18 | 1,013 | 23 | 7.9 | 7.8 | 7.8 |
| 10,000 absent keys on one shard | 42 | 3,888 | 64 | 4.4 | 4.4 | 4.4 |
| hot depot on one shard | 3.3 (8.7 before) | 13 | 3.3 | 10 | 13 | 10 |
| ... with 3 objects elsewhere | 4.5 | 14 | 7.5 | 12 | 15 | 11 |
| ... scattered | 7.6 (6.1 before) | 20 | 17 | 114 | 120 | 116 |

The tail of the short view with keys inside values misses the target of three times idle: its slowest of 20 views took 33 to 162 ms in 12 seeds,
and in one seed the writers' p99 rose from 17 to 45 ms. Some views need four runs, and some wait 30 ms for a writer's undecided vote.

## Real processes

```sh
go test ./test/interfaces -run TestViewsBesideWriters -v -typescript -view-duration 6s
```

Five servers on loopback, 1,024 shards, one run each, four clusters at a time on an otherwise idle 32-core machine, at cf95df3. An idle view
has a warm cache, so it only validates. Each view cell is the idle p50, and then the p50 and p99 beside writers, in ms.

| scenario | Go | TypeScript | writers' p99 alone | beside Go | beside TypeScript |
|---|--:|--:|--:|--:|--:|
| 16 scans and a `GetMany` | 16, 32, 88 | 39, 67, 138 | lost | 8.1 | 18.4 |
| 1.5 s over 60 objects | 1,503, 3,013, 3,013 | 1,508, 3,061, 3,061 | lost | 6.1 | 5.7 |
| scan of 20,000 | 85, 121, 152 | 134, 221, 326 | lost | 4.9 | 6.0 |
| hot depot on one shard | 1.2, 1.5, 2.6 | 2.7, 3.5, 9.7 | lost | 5.0 | 6.7 |
| ... with 3 objects elsewhere | 1.5, 3.4, 8.0 | 3.3, 4.9, 11 | 5.0 | 4.6 | 5.2 |
| ... scattered | 2.1, 8.5, 17 | 5.2, 11, 41 | 11.0 | 13.3 | 19.6 |
| 100 objects | 1.0, 5.0, 11 | 2.5, 7.0, 33 | 5.6 | 3.9 | 3.5 |
| 20,000 objects | 47, 131, 197 | 163, 300, 414 | 5.4 | 7.5 | 7.7 |
| 2 s, keys inside values | 2,004, 4,017, 4,017 | 2,009, 4,051, 4,051 | 9.6 | 5.3 | 5.7 |
| 10,000 absent keys on one shard | 119, 239, 298 | 162, 308, 481 | 3.2 | 6.0 | 4.1 |
| ... scattered | 28, 57, 94 | 60, 102, 230 | 3.6 | 4.6 | 5.5 |

The four lost figures were 74 to 98 ms: something stalled all four clusters during that phase. Two Go medians miss three times the cached idle
latency, as do many p99s, and three writers' figures rise by more than half.

## Trackers instead of rereading under locks

The plan was to reread and validate the whole set under shared locks. That holds the locks for a time in proportion to the set: two passes over
10,000 keys take 40 ms at a leader's work budget. So a leader registers the set first, without a lock, and records its changes. The locked rounds then
carry only those. The tracker also gives absent keys their rule, and a range's changes since the scan come from the log that already validated ranges.
It costs a request and a release per shard, and a map lookup per write and tracker.

A leader does not copy prepared values for V3. Once the set is settled, its remaining writes commit in log order, so the leader copies the
committed values right after the last of them. The result is the same, and no second copy path exists.

## What each part gains

Each row removes one part, in runs of 8 s.

| variant | scenario | view p50, p99 | runs | writers' p99 |
|---|---|--:|--:|--:|
| all parts | 16 scans | 63, 68 | 2.0 | 8.7 |
| limited scans are not extended | | 79, 114 | 2.9 | 9.4 |
| references are not followed | | 77, 105 | 3.2 | 11.8 |
| no locks | | 73, 122 | 2.0 | 7.2 |
| writers that started before a lock wait for it too (5 s) | | 65, 166 | 2.0 | 32.5 |
| all parts | 100 objects | 11, 17 | 1.9 | 11.2 |
| no locks | | 18, 66 | 1.9 | 11.1 |
| locks from the first round | | 12, 14 | 1.9 | 11.0 |
| all parts: no view locks | hot depot, 3 elsewhere | 8.3, 16 | 1 | 13.0 |
| the only stale shard is not copied: 67% lock | | 8.4, 13 | 1 | 13.5 |
| locks from the first round: 70% lock | | 7.9, 11 | 1 | 13.6 |
| all parts | 2 s, keys inside values | 4,040, 4,049 | 3.1 | 17 |
| no early validation | | 8,117, timeout | 3.5 | 5,263 |

Locking at once gives views the best tail, and costs writers little at these rates. We still try without locks where few changes are expected,
because writers come first and a lock lasts as long as its slowest shard.

## Keys that the function computes

The server cannot follow a key that is inside a value. If such keys change during every rerun, the view needs three or four runs, and locks in each.
The 16 scans without followed references show this, in three seeds: the view's p50 is 75 to 80 ms, and the writers' p99 rises from 7.3 to between 10 and 13 ms,
which misses the target in two of them. Keeping the locks after one failed rerun instead of two saved 0.4 runs, but raised that p99 to 15 ms.

## Markers

V4 proves that a newly read object has not changed since the set's instant, so the rest of the set needs no second validation.
[Vector clocks](#vector-clocks-cannot-replace-the-validation) cannot prove that, and neither can commit times: a commit that began after another had ended may have the lower time.

| marker | result |
|---|---|
| A log index per shard of the set | Not built. It says nothing about other shards, where most computed keys lead. |
| Each server's cluster time in its last batch | A write and the batch that reports it have the same time, so the last writes before the refresh fail. |
| **Each server's epoch in its last batch** | Exact. It adds about 5 bytes to a batch, a store to a write, and 128 KiB to a lane. |

In simulated seed 84 of `bench mixed`, the views of first pages fell from 2.7 runs to 2.0, and those that kept their locks through a rerun from 103 to 5.
Seed 133 stays at 2.5 runs, probably because a consumer deletes the new entry before the rerun reads it. Only old versions could serve that. The short view with keys
inside values gained little: its slowest of 20 took 48 ms, against 7.4 idle.

The first version forgot the leader's fast path for validations, and the benchmark's invariant failed at once. The planted bug `marker_ignores_changes` stands for that.

## The cost of deleting atomic reads

A scattered traversal now has a validation round at the front end. Automatic placement is off here.

```sh
go test ./internal/sim -run Board -v -board-moves=false -board-servers 120 -board-fleet large \
  -board-rate 10000 -board-view-rate 3000 -board-watchers 0 -board-duration 200ms
```

| | atomic reads | now | now, with placement |
|---|--:|--:|--:|
| view p50, p99 in ms | 11.3, 20.0 | 12.7, 14.1 | 4.4, 20.6 |
| frames a second, all traffic | 1,138,000 | 1,531,000 | 1,377,000 |
| messages a second | 1,414,000 | 1,973,000 | 1,745,000 |

That is up to 130 more frames per view while its objects are scattered. The last column is only 0.3 s after the start, and includes the moves.
On 20 servers the p50 went from 11.2 to 12.9 ms, and the frames rose by 10%.

## Vector clocks cannot replace the validation

A rerun that reads an object outside its set validates again. Could clocks show that the new copy was already current at the set's instant?

- "A member's clock has passed the copy's index on its shard" is unsafe. A shard's votes do not commit in log order. The copy's writer may have voted
  earlier, and committed only after the instant, together with a write to a member.
- "A member's clock names exactly that vote" is safe: the writer committed before that member's. The copy's leader must still confirm its ballot,
  because a deposed one may lack a later write.

We counted how often the safe test would pass, for the reads outside the set in 30 s of the two scenarios with keys inside values.

| | such reads | safe test passes | only the unsafe one |
|---|--:|--:|--:|
| short view | 57 in 150 views | 45 | 0 |
| 2 s view | 681 in 30 views | 193 | 211 |

A view gains only if all its reads pass, so the long view would gain nothing, and its early validations cost just 1% of its time. The short one would skip some
reruns, but would pay for a confirmation instead of a validation, which takes the same round trips. The scenario favours clocks, since one transaction writes
both the link and its target. An old object that a deletion moves into a scanned page is in no pruned clock.
The test would also make safety depend on inherited entries, and need clocks in the TypeScript client. We did not build it.

## Wrong guesses

- The front end first omitted a changed range entry if the client had named its version. A view that scanned, and then read the new key by itself,
  passed with its stale scan. The simulator found this in 3 of 300 seeds; it is the planted bug `refresh_omits_known_range_entry`.
- The history checker took a run's start for its transaction's. A rerun's set is older than the rerun, so the checkers now use the previous run's start.
- Keeping the locks after two failed reruns looked like enough for links that the server cannot follow. It stalls writers for whole runs, as the last variant
  above shows. Validating a new read at once ends the run before it computes.
- The first measurements were terrible, because the simulator runs 40% of its views as read-write transactions. Those still take the writers' path:
  a wide `Update` that writes nothing gets no refresh.

## Locks that overlap all the time

When locking views of one busy set follow each other without a gap, both they and the writers can collapse. `TestViewsBesideWriters/get_100` shows it with a 2 ms round trip,
100 views a second and `-view-duration 2s`; the writers' p99 alone is 31 ms. Queries behave alike. One seed each, times in ms:

| variant | view p50 | writers' p99 | expired locks |
|---|--:|--:|--:|
| Before | 393 | 1,730 | 1,678 |
| A: a writer also waits for older shared locks that are not granted yet | 143 | 997 | 805 |
| A, and locks time out after 40 rounds instead of 4 | 49 | 446 | 2 |
| Front ends start locks only at aligned multiples of 8 rounds | 702 | 4,571 | 2,077 |
| B: a locking view does not wait for a younger writer of several shards | 27 | 36 | 1 |
| **A and B** | 25 | 35 | 0 |

The first guess was that the locks cover too much of the time, but pacing them made it worse, and also broke a case that had worked. Counting the waits showed views, past their first round,
that waited for younger votes. Such a writer waits for the view on another shard, so only an expiry ends it, and each expiry lets more writers vote. A page adds shards while it holds locks, with the same effect.

In three more seeds of `get_100` and `query_page`, A and B took the writers' p99 from 2,499-8,422 to 33-82. B alone made views five times slower in the collapse that remains: with 300 views a second, or with 20 and
a 10 ms round trip, the writers' p99 is still 1.6 to 5 s.
