# The worker's path for one call

**Problem.** `Call` should cost a server 45 µs more than a plain commit, and one run on a hot object should take under 50 µs. The sandbox and the worker took 108 µs at saturation.
Each call woke a goroutine of its own, started a timer, and parked until its commit's response had been encoded for it. It then woke the event loop twice more, to acknowledge and to answer.
The [machine code](function-machine-code.md) has an entry of its own.

## Does the worker need a transaction type of its own?

The plan was to run functions without the client's engine. The profile did not support that. Of the worker's 35 µs, `Engine.Run` had 10, and most of those were the first cache misses on the call's key and the
copy of its writes, which any design has. Reads, writes, rights, nesting, limits, scans, queries, counters and idempotency keys would have been written twice, to save perhaps 3 µs.
So a run is still a `txn.Tx`, which the client's rewrite has made reusable. What went is everything around it:

| change | effect |
|---|---|
| A run queue. While a task waits, exactly one idle goroutine is runnable. | Running goroutines take the next calls without a wake-up. A blocked task needs no hook, because Go then schedules that goroutine. 1,000 tasks take under 50 wake-ups in the test. |
| A commit is submitted with a callback, unencoded. | No goroutine parks, and no response is encoded. That was 3 to 4 µs on the worker, and 2.5 on the loop. |
| A run's timeout starts its timer only when something waits. | About 2 µs. At first it gained nothing: `semaphore.Acquire` calls `Done` even if it need not wait. |
| The loop gives the worker its responses before the flush. | The answer leaves one iteration earlier. One pair of runs with 128 in flight: 18,650 to 19,910 calls/s, p50 5.8 to 5.4 ms, and 365 to 340 µs. |
| Reads are copied into the transaction's arena, and the sandbox has memory for small requests. | A run makes 1 allocation in the sandbox instead of 11, and none for each read of the leader's memory. The worker and the sequencer make 23, of 5 KB. |
| The host gives an object's references one spare element. | A function that appends one copies none. About 1 µs in the guest's profile. **Removed, also from the Go client:** two appends to one object's `Refs` shared that element, so a program that b69ded6 ran correctly stored a wrong reference. |

The effects in µs are from profiles before and after, not from alternating runs. A second flush in the same iteration would have been simpler than an early one for the worker, but sends more frames; it was not built.

A call's outcome record, its checks and its two acknowledgements take about 5 µs on all five servers together. A sole call could share its attempt's record, but that changes C1 for half of this. It was not built.

## Results

Five servers on eight cores of a busy virtual machine, `bench regional --groups --hot-uniform --call`, 512 in flight. One profile each, in µs per call:

| | guest | sandbox's host, with reads and writes | worker and sequencer | sum |
|---|--:|--:|--:|--:|
| `0fde991`, from the earlier roofline | | 78 with the guest | 30 | 108 |
| Shorter machine code, run queue | 27 | 45 | 35 | 107 |
| Sequencer with callbacks, copy-on-write instances, the client's `Put` | 26 | 31 | 23 | 80 |
| Arena, spare reference, less decoding | 25 | 30 | 23 | 78 |
| ... one depot without groups, at 1.2 runs per call | 26 | 24 | 15 | 65 |

The second row shows no gain over the first, but they are from different hours, and a core's speed varied by a factor of 1.7. My own profile of `0fde991` overlapped the benchmark's check, so I could not scale it.

**The budget is missed:** in the last build a call cost 246 µs and a plain commit 166. **So are the targets.** One depot serves 13,300 calls a second, not 20,000.

`0fde991` and `764a020` alternated three times on another machine, with both loads at once. These include everyone's changes. That machine's host was overloaded in the last three of the six runs.

| | `0fde991` | `764a020` |
|---|---|---|
| All depots, 16 cores, 256 in flight: calls/s | 22,900, 16,400, 9,600 | 26,500, 14,600, 12,700 |
| ... p99, ms | 56, 75, 83 | 31, 49, 57 |
| ... server CPU, µs | 349, 391, 503 | 292, 344, 359 |
| One depot without groups, 8 cores: calls/s | 1,260, 800, 320 | 11,200, 5,200, 4,900 |

The profile is now flat. The largest items are the reset of the instance (6 µs), the worker's allocations (5) and the benchmark's own number formatting and parsing in the guest (6).
The guest's loops still go through its dispatch table; real loops would need a second table inside each one that has a call.
