# A sequencer for calls

## Problem

Without declared groups, `Call` did 1,290 a second on one depot, a third of plain code. On 120 machines with 30,000 dispatchers, 15% missed, each call ran 3.9 times, and many
ended with an unknown outcome. It replaces the [call queue](call-queue.md).

**Cause.** Counters in the old queue, on real servers (`bench regional --fleet tiny --single-depot --clients 50 --call --latency 1ms --concurrency 1024`, 7 s), showed only ten refused batches.
But only 118 calls had committed in batches. All others took the lock path, for good:

1. One refusal that asked for a lock made its calls ordinary transactions. A call that had waited for two such groups became one too (2,171 of 2,207), so they never ended.
2. With the object locked, a call's read returned a prepared value. Such a run left the queue without being counted.
3. Each of those calls ran first for the queue, then to find its keys, and then under the lock. That path serves 64 calls per round trip at best, and far fewer on other shards' objects.
4. It had no limit on its delay, so calls waited until their deadline, and their clients could not learn the outcome.

Declared groups hid this, because nothing refused the first batch. Without them an automatic move or another writer did within a second. The simulator has the peak's symptoms with 444 calls a second on
a scattered depot at a 12 ms round trip: 6.1 runs per call, a median of 1.1 s, and unknown outcomes. At 2 ms, a gathered depot at that rate was fine, so the machines' slow network was a part of the cause.

## Decision

`protocol/sequencer` is a state machine without goroutines. A conflict never takes a call out of its queue. The queue asks for **one** advisory lock on what all its waiting calls have used, runs them again,
and is optimistic again afterwards. There is no locked mode: if conflicts persist, the refused optimistic batch is the run that finds the next lock's keys.

| option for a stale remote read | why not |
|---|---|
| Resend the members before the first stale one | It saves runs, which are cheap for calls. With 3% stale it commits 33 calls per refusal. |
| Hold each fetched object with a shared lock | It delays cold writers in the usual case, and two queues deadlock until an expiry. |
| Invalidate the copies | A commit with a move or a wrong hint subscribes to nothing, and half a round trip stays open. |

## Results

The simulator, seed 1. Cells are the p99 in ms, and the runs per call.

| `call_sequencer_test.go` | 0fde991 | now |
|---|--:|--:|
| 8,000 a second on one depot without groups, 2 ms | 610, 3.2 | 65, 1.2 |
| 444 a second and 20 wide readers, 2 ms | 79, 2.3 | 62, 1.5 |
| 444 a second, scattered at first, 12 ms | 1,978, 6.1; 8 unknown | 561, 2.0 |
| Each call has a remote object that others write once a second | 88, 12.2 | 24, 1.9 |
| ... ten times a second | 86, 11.7 | 35, 2.5 |
| Pairs of five hot objects on five shards | 56, 7.4 | 71, 2.7 |
| A chain of six remote reads | 25, 4.3 | 25, 3.0 |
| A second hot object beside an overloaded one, on one shard | 1,269; 15% refused | 8; none |
| ... unknown outcomes of the overloaded one | 976 | 0 |
| Pairs of 32 hot objects, 4,000 a second with 0.1 ms each, 0.5 ms | 168, 4.3 (p50 11) | 91, 2.9 (**p50 27**) |
| ... 1,000 a second with 4 ms each | 159, 3.7 | **482**, 2.8 |

Real processes. The newer commit also has the other work of the same day, which made a run in the sandbox faster.

| `bench regional --fleet tiny --call ...` | 0fde991 | 39c44fd |
|---|--:|--:|
| `--single-depot --clients 50 --latency 0.5ms --concurrency 1024`, 16 cores, three alternating runs of 5 s: calls a second | 1,156, 1,724, 431 | 14,755, 14,978, 7,292 |
| ... runs per call | 2.8, 3.1, 3.4 | 1.14, 1.14, 1.61 |
| `--dispatchers --watchers 2000 --view-rate 300 --rate 4000 --hot-fraction 0.5 --latency 1ms`, 8 cores, one run, the newer at cb99646: p99 on hot depots, ms | 1,655; 1,005 refused and 51 unknown in all | 90; none |

The host was contended in the older commit's first run and in both third runs. **The target of 20,000 is missed.** The turn is busy all the time: a run takes 55 to 60 µs, two thirds of them in the sandbox and a tenth in the sequencer.
Nothing was run on several machines.

## Gain of each part

The steps are cumulative. "Real" is `bench regional --single-depot --clients 50 --call --latency 0.5ms --concurrency 1024` on 8 cores of a busy machine, one run each. Other work made a run faster meanwhile.

| part | gain |
|---|---|
| One lock per refusal, and no prepared values | Real: 1,490 (256 in flight) to 2,900 calls a second. |
| Old copies for a call that was deferred | Real: 2,900 to 8,300. |
| Copies survive a refusal and a grant | The 12 ms scenario, seed 3: 65% refused to none. |
| A batch carries the moves of its objects | Real: the same rate, with 0.50 `Prepare`s per call instead of 1.06, and 3.9 KB to disk instead of 9.6. |
| Only a queue's samples move its objects | The 12 ms scenario: a p50 of 196 to 367 ms became 208 to 220, and aborted moves fell from 56 to 228 to none. |
| Other shards' hot objects stay out of the lock | Pairs of 32 objects: p50 216 to 27 ms. |

## What failed

- **Copies for two batches only** were bistable. A slow queue has small batches, so its copies missed its working set, each call needed a third read, and the queue paused for it.
  Long-lived copies alone are stale when a cold object is used again by chance. So a first run gets only recent ones.
- **A fetched copy looked stale for ever** while the replica still listed an aborted vote. Each call ran 16 times, and was detached.
- **A read of a key that an unfinished batch deletes** fetched the old body again and again. The random schedules of the package's test found that.
- **A lock on the union of all waiting calls' keys** made 32 queues on pairs of hot objects run one at a time, and each wait widened the next lock.
- **Moves that no batch had carried** got an attempt of their own, which deadlocked with a batch until its shared locks expired: commits of 40 to 80 ms. They now wait for a batch.
- **The first rerun after a refusal was sent alone.** When the clients of 56 calls had resolved them during a pause, each attempt found one, and cancelled all behind it: 1,224 reruns.
  A batch now waits for the runs that are ready, for at most half a commit time.
- Wrong guess: that the moves were slow only because a sequenced object is not hot for its leader. Marking it changed little. Views moved the depot itself away, because a batch counts as one access.
- A lower score for moves to a contended group, and four deferrals before a pause, changed less than the seeds do.

## Hot depots among stalling servers

On [120 machines](peak-on-separate-machines.md), 5% of the hot depots' calls were refused, most after waiting for a second. Seven real servers with a steady 6 ms round trip refused none, and ran a hot call 1.19 times.
The simulator has the refusals once servers stall: `startRegionalCluster` at 8 ms, 444 calls a second on a scattered depot for 5 s, and every 500 ms one of 12 servers paused for 60 to 200 ms.

**Cause.** Nearly every batch spans shards, and a paused participant aborts two in a row. Each member that used another shard then counted as a possible cause of both, and was detached.
Those calls locked the depot and its trucks as ordinary transactions. That refused the next batches and made the trucks hot, which detached further calls. An abort that names no key or shard now only makes the members run again.

| 24 schedules; means, but the sum of errors | p50 ms | p90 ms | p99 ms | errors in about 53,000 calls | runs per call |
|---|--:|--:|--:|--:|--:|
| before | 137 | 446 | 702 | 444 | 2.19 |
| transient aborts detach nothing | 122 | 338 | 548 | 4 | 2.08 |

With those pauses on a gathered depot, over eight schedules, the p99 went from 395 to 310 ms and the runs from 1.72 to 1.53. It was not run on separate machines, so that this was their cause is an inference.

The queue is rarely idle otherwise. A call waits for the batch in progress and then for its own, and a batch on several shards takes three or four round trips, or five to seven if it carries moves.
Without pauses, that is a p50 of 80 ms at 8 ms. These were tried on 5 to 24 schedules, some before that change, and not kept:

| option | result |
|---|---|
| A batch of the calls that use only this shard between any two batches on several shards | Without pauses, a p50 of 65 instead of 80 ms. With them the same p50, a p99 of 404 instead of 310 ms, and more runs. |
| That, and a lock on only the other shards' keys, during which those batches go on | At 24 ms, 2,250 errors instead of 78: the other calls accumulate, and their batches are stale more often. |
| Batches carry moves at most every 250 or 750 ms, or none of placed objects | Less than the schedules differ. Shorter commits are offset by more fetches. |
| First runs get copies of any age, or for only one commit time | Both are worse on a scattered depot: 2,194 errors instead of 268, and a p50 of 182 instead of 129 ms. |
| Two to three times the stall timeout; four deferrals before a pause | More errors on a scattered depot. |
| A call that reaches a deposed leader, and so competes with the new one's queue, returns to its client after one conflict | No gain: a p99 of 564 instead of 548 ms. |

The next idea is to send a batch before its predecessor has committed, as a dependent vote. That would remove the first of the two waits, but it changes C3.

## Left

- A scattered depot gathers in about twelve samples, which is over a second at 12 ms.
- Functions of several milliseconds on overlapping hot objects of one shard run one at a time, as before.
- A queue refuses at its delay limit, or at 2,000 waiting calls. So with slow functions a refusal takes a third of the timeout.
