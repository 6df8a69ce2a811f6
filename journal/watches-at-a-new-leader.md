# A new leader's work for watches follows what has changed

A model-run test found both bugs.

## How they showed

- The leader of 100,000 keys, each watched through five servers, paused for 1 s. Each new leader became slow and handed over, so the elections did not end.
- One of five servers restarted beside 800,000 watched keys. Changes reached the watchers of its shards after 7 to 10 s.

## Causes

- Each tick answered about 450 questions, and then looked up all the remaining ones.
- A session server sorted and sent all keys of a shard in one iteration, and its leader indexed them in one.
- Every key needed an answer with its version, and a cold cache allowed about 100 storage reads per tick, even on an idle disk.

## Options

| option | result |
|---|---|
| Drop only the answered questions | In a trial patch, the elections ended within 4 s. The restart still took 7.6 s. |
| Limit the reads in progress, not those per tick | Chosen. Alone it leaves the limit of 45,000 answers a second, which is 3.5 s for that restart (computed). |
| Take an uncached key as unchanged since the last checkpoint | Not built. It costs commits nothing, but fails after each checkpoint, and every key still needs an answer. |
| Resume at a log index | Not built. A leader pushes a commit before it logs the decision, and pushes carry times, not indexes. |
| Resume at the last resolved time | Chosen (H11). [Rejected earlier](watch-resumption.md#options), because every replica would keep its latest changes. But an upper bound per key suffices, and `ChangeTimes` gives one in 192 KiB per executor. |

## The fix

- A leader indexes 2,048 targets per tick, and frees as many. Each stream has one queue of questions per shard, and the queues take turns. At most 128 reads are in progress.
- A session server sends a shard's keys in batches of 512, and waits for the leader's acknowledgement after each tick's batches. Without that wait, the subscriptions of other shards queued behind them.
- From cluster version 4 on, the leader answers only for keys with an open vote, or with a commit since the resume time.
- A leader answers, and pushes a closed time, in the same iteration instead of at its next tick. That needs the executors to be joined, so `EmitOutput` calls it.

## A wrong frame on the way

A model-run review found that the first version could show half of a transaction. When a route's epoch changes but the leader stays, the session server drops pushes until it has attached the
shard again, and then gets later ones of the old subscription. A departure among those took a resumed key to another shard before the announcement of its dropped write. Such a departure now counts as a gap.
The simulator's seeds had not found it.

A model-run test also upgraded from an earlier build of cluster version 4, whose leaders acknowledge resumed keys and ignore them. Watchers missed changes. Each direct push now says that its sender
can resume. Otherwise the session server ends the stream, and resumes nothing for a minute.

## Results

The builds alternated, on four cores of a busy machine. The newer one also had that day's other changes, such as [sampled locations](opening-a-watch-of-a-group.md). The first three parts of the fix were not measured separately.

| | before | after |
|---|--:|--:|
| restart: longest time until a change is visible, s | 6.9, 9.5, 8.8 | 0.58, 0.58, 0.45 |
| pause: elections from 20 to 35 s | 110 | 0, 0 |
| pause: longest time until a change is visible, s | 11.4 | 2.3, 4.1 |
| kill under `bench regional --groups --hot-uniform --rate 2000 --watchers 4000 --shards 64`, on 8 cores: p99 of visibility, ms | 922, 1,262, 1,188 | 132, 112, 152 |
| the same: its maximum, ms | 1,696, 1,991, 1,925 | 635, 745, 688 |
| the same: p99 of reassignments, ms | 78, 78, 218 | 46, 29, 43 |

By itself, pushing a closed time at once took the simulator's p99 of visibility from 83 to 70 ms on five servers, and from 90 to 83 ms on nine.

A departure is pushed at once too. It used to wait for the period's push, so the object's watchers needed its new shard's next period. By itself, that took the p99 of visibility from 96, 97 and 95 ms to 57, 52 and 52,
under `bench regional --groups --hot-uniform --rate 1000 --watchers 1500 --shards 64` without a fault. Watches took 0.71 frames between servers per commit instead of 0.64. The test is `TestDepartureIsPushedAtOnce`.

## Costs and limits

- Each replica records each write in a table. That was not measured.
- A push shares fewer frames with a tick's other messages: 9 to 11% more batches on nine nearly idle simulated servers, and no more at the simulated peak.
- A watcher waits until its session server has sent all keys of its shard, at up to 200,000 a second per leader. So 500,000 subscriptions on one shard still miss the target of 2 s.
  The simulator took 2.7 s with 520,000. `TestSmallWatchResumesInTimeBesideManySubscriptionsOfItsShard` has 40,000, and is expected to fail. It passes without the limit of 2,048 per tick.
- The table has 8,192 slots. If an executor applies more writes during the gap, most keys get answers again, as they do after a checkpoint that is newer than the resume time.
- Live queries still ask a new leader for a page of each member, and prefixes are scanned again.

## Tests

In package `watch`: `questions_test.go` and `resubscription_test.go`. In the simulator: `TestNewLeaderAnswersForTheKeysThatMayHaveChanged`, and two planted bugs whose names start with `resumption_`.
