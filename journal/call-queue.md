# A queue and an overlay for calls

**Problem.** `Call` was no faster than a client's transaction: 2,650 a second on one depot, and 443 to 527 µs of server CPU per commit on all depots.
A profile gave 49% to the event loop, 28% to the sandbox and 14% to the worker. On a hot depot each call ran twice, sent a lock request, and had
a goroutine to wake. One call in ten moves a shipment, and a vote with a move can have no dependent vote, so the batches did not overlap either.

**Roofline.** One core runs a hot depot's calls, so 20,000 a second leave 50 µs for each. The sandbox alone took 40. A commit with moves takes about four round trips, so
it has to overlap the next batch's runs. On all depots, a call cannot cost less than a commit on five replicas plus one run with cold caches. That is well over 100 µs.

## Options

| option | verdict |
|---|---|
| Advisory locks and batches, as for a client (until `76e519f`) | Two runs per call. It remains as the fallback, because only a lock competes fairly with clients. |
| The same without the first run | Members would read other shards under the lock. Not built. |
| The whole batch as one transaction of the engine | One slow member or remote read stops all. Not built. |
| **Each call has its own transaction, and the worker merges their reads and writes** | Chosen. |

The next batch reads the previous one's writes from the worker's memory, and gets their versions from its response. That needs no prepared value and no new rule at the leader.
The price is that a batch waits for its predecessor's commit, so a hot call takes up to two commit times.

## Results

`bench regional --groups --call` on 5 servers of an idle 32-core virtual machine; three alternating runs of 3 s. The first two loads ran at the same time, on different cores.
`0cecc89` still had the last fault of the next section.

| | `76e519f` | `0cecc89` |
|---|---|---|
| All depots, 1,024 in flight: calls/s | 24,400, 27,800, 29,500 | 42,600, 44,700, 36,800 |
| ... p99, ms | 416, 189, 210 | 200, 152, 313 |
| ... server CPU per commit, µs | 527, 474, 443 | 300, 291, 334 |
| One depot, `--latency 0.5ms`, 1,024 in flight: calls/s | 2,620, 2,670, 2,670 | 2,560, 6,800, 9,230 |
| One client: p50, ms | 1.29, 1.33, 1.33 | 1.39, 1.29, 1.57 |

At `7be09d3`, one depot alone on such a machine, with 50 clients:

| | calls/s |
|---|---|
| 1,024 in flight | 11,090, 10,650, 9,640 |
| 1,536 in flight, from 30 ms away | 11,080, 9,640, 9,880 |
| 1,024 in flight, `--json-values` | 7,220, 6,500, 6,480 |

**The targets of 20,000 calls a second, of 100 µs per commit and of 0.7 ms for one client are all missed.** A hot call takes about 95 µs, against 23 in the sandbox's own benchmark,
whose function is smaller. In a profile on a busy machine, the guest had two fifths of a call's time, and no part of the host more than a ninth.

In the simulator, with a 1 ms round trip, 3,000 calls a second on one object have a p99 of 13 ms and 1.09 runs each. Beside 500 client updates a second of that object,
500 calls have a p99 of 22 ms, but 5.3 runs each. That is the design's cost: locks alone need two.

| part | gain | measured |
|---|---|---|
| The queue | 850 to 7,400 calls/s on one depot | single runs on four cores of a busy machine |
| The host writes objects into the guest's memory | 40 to 23 µs per run ([sandbox](function-sandbox.md)) | the same |
| The runner keeps its turn, and another goroutine fetches or commits | 7,970 to 8,900 calls/s | the same, with one server |
| An overlay of 64 batches instead of 8 | none without groups; dropped | the same |

## What failed

The first version was metastable: one call that fell back took the advisory lock, the next batch was refused, and all its calls fell back too. Throughput then stayed
at that of the old design. There were five causes.

| cause | fix |
|---|---|
| Calls that waited for other shards held all instances of the sandbox. | In a busy queue such a read ends the run. |
| A refusal because of a move named no stale key, so all 256 calls fell back. | The batch is sent again with the new shards. Other refusals blame only the calls that may have caused them. |
| After 100 ms without progress, the waiting calls fell back. | They run again, and never join a fallback that they have waited for. |
| The table of voted versions had no shard, so a forwarding record made the moved object look stale. | The shard selects the slot too. |
| I accepted a stale copy of a hot object, to reach the lock sooner. After each fallback the replica lags, so the next batches failed. | A stale copy always costs a request. |

The last one appeared in two of three runs on an idle machine, after a run on a busy one had looked fine.

The simulator's usual seeds formed 53 batches of several calls in 300 runs, and found nothing. A scenario with only calls forms 1,600, and found a wrong answer at once:
a call had read a prepared value, and its batch was validated in one round instead of two. Such a run now stays with the engine.

Two assumptions of the checker no longer hold: that members start in their serial order, and that a value is read only after its writer's vote.

## Left

- A function that scans, uses counters or edits references takes the old path, and so does a run that asks for a provisional version.
- Without groups, placement gathers a depot with 444 calls a second in about 2 s. Until then most runs need another shard. With 600 calls in flight
  it had not finished after 8 s, and the rate stayed near 1,500 a second.
- At about three times capacity, on an overloaded machine, goodput fell to 60%, and half of the failures were timeouts. With the engine's admission held through each commit,
  a third were, at the same goodput. That was not kept, because its cost below capacity was not measured.

## Overload

On 20 machines, calls at 1.5 times the capacity collapsed: 2.5 runs per commit, and 120,000 unknown outcomes. Only a server's memory limited its calls, at 4,000, so they waited past their
deadlines and past the floors. They now take slots of the worker's own admission, whose limit comes from the scheduler. A hot queue refuses a call that would wait for a third of its timeout.

| `TestOverloadedCallsKeepTheirGoodputAndAreRefusedEarly`, with small values and 10,000 calls a second | commits a second | runs per commit | unknown outcomes | p99 of an error |
|---|--:|--:|--:|--:|
| before (6 s) | 6,900 to 7,800 | 4.6 | 10,084 | 3,015 ms |
| after (4 s) | 6,900 to 7,400 | 1.9 | 0 | 59 ms |

At first every call that waited behind another gave up its slot. With 200 depots nearly all did, so only a queue of eight or more does now.
Admission in the client, as for transactions, would not limit 30,000 clients with one call each. Deferring reads only in long queues saved no runs.

On real processes, with five servers on four cores and 12,000 calls a second for 6 s, in three alternating runs:

| | commits a second | unknown outcomes | refused |
|---|--:|--:|--:|
| before | 3,873, 4,103, 4,083 | 15,275, 14,001, 14,801 | about 28,000 |
| after | 6,008, 4,140, 4,192 | 88, 3,839, 3,967 | about 40,000 |

The last two runs had a contended host, and the p99 of an error stayed at 2.3 to 3 s. So this is better, but not solved.

A wrong guess: batches of 1,024 calls instead of 256, because a full batch stops the turn until its predecessor has committed. One depot then served 8,940 to 9,390 calls a second,
against 9,590 to 10,020 before. The limit is 256 again. Other changes lay between the two commits, and the final code was not measured.
A profile of the guest with `perf` has no function above 1% of the servers' time.
