# Calls are admitted by their own effect on the server

This replaces the worker's use of the [clients' admission](admission.md), and ends the refused calls of [warm-up-refusals.md](warm-up-refusals.md) that came from a saturated server.

## Problem

Model-run tests on 120 machines, a tenth of them short of CPU, had 0.24 to 19% of the calls refused by servers that were 20 to 30% idle. Ten servers on one machine reproduced it, with one of them stalled.
Timers in each queue of a call showed which of them fire below the capacity:

| queue | what filled or refused | change |
|---|---|---|
| The worker's admission | All calls of a server were one client, whose grant fell to 32 at any congestion: by watches, views, conflicts or stolen time. A slot is held for the whole commit, so at 100 ms that is 320 calls a second, less than the peak's mean. | A limit of its own |
| The sandbox's instances | A run kept its instance while it waited for a read from another server. With 512 MiB there are 8, and with 2 GiB 32. On the stalled server the median call waited 336 ms for one. | Such a run ends at the read |
| The queue of a hot object | A call expired a third of its timeout after its first wait, also if that was a stall or a few slow reruns. | By default, only a call that arrives behind a full batch does. The others wait for two thirds. |
| The request budget | [Commits that wait for a lost shard](parked-commits-fill-the-byte-budget.md) held all its bytes. | They get half |

The event loop's gate and the memory budgets of calls refused nothing in those runs. The creation of an instance took at most 4 ms, so it is no cause of a slow warm-up.

## The limit

The limit falls only if fewer calls would be faster. Otherwise each finished call raises it by up to one, so it doubles per round trip while it is in use.

- **The calls congest the event loop** if its iterations take over 8 ms and start over 3 ms of their estimated cost, which is about 20 reassignments. That is measured in each iteration, so an overload is known before its first commits end.
- **All calls are late** if none ends within 500 ms and four syncs, including one that started after the first late one had ended. A stall delays only the calls in progress, so it does not count. This bounds the queues of other servers.
- While neither holds and calls wait, the limit also grows by half in 100 ms, because the running calls may wait for a lost shard.

| option | verdict |
|---|---|
| A higher fixed minimum, or a higher target for the loop's delay | Not built. The number that a server needs follows from other servers' latency, and a server with stolen time exceeds any target without a call. |
| The clients' rule that an expired waiter starts unless a server has reported saturation | Removed for calls. Reports took 300 ms, so at 7.5 times the capacity 392 calls ran at once, and refusals took 330 to 455 ms. |
| A multiple of the lowest latency, as in TCP Vegas | Not built. In an overload of all servers, each worker would measure the others' queue as its base. |
| Congestion as the mean over 32 ms of each iteration's value | In the simulator, the refusals' p99 was 106 and 116 ms against the tests' 100. Commits arrive in groups, so the long iteration is the one after the costly one. |
| The means of the duration and the cost over four iterations, with 4 ms | 87 to 98 ms on three seeds |
| **The same with 3 ms** | Chosen: 75 to 86 ms, at the same goodput |

## Calls with large writes

A model-run test sent five servers with `--memory 256MiB` a burst of 1,500 calls that each read twice and write 60 KB. A quarter failed, mostly with "the log or storage of shard N is behind", and the heap exceeded its limit.
The limit counted calls and not bytes, and a commit of 60 KB does not wait for the [memory of large commits](large-commit-memory.md). Before, the runs' wait for the few instances had hidden that: without the reads, the earlier version also took 8 to 10 s and 303 MiB.

Now a call starts only if the running calls, times the mean written bytes of the recent ones, fit in a third of the server's share of the memory for commits and of the log's buffer. That is 600 KB with 256 MiB, and at most 4.3 MiB.
The mean is an estimate, because a call's writes are unknown until it has run. So the first 64 calls of a burst start whatever they write. Eight calls may always run.

On four cores of a machine whose other load varied:

| | failed calls of each burst | seconds | peak MiB |
|---|--:|--:|--:|
| The clients' admission | 0 in eight bursts | 2.8 to 6.1 | 221 |
| The limit without bytes | 611; 1,098; 375; 374 | 4.5 to 10.1 | 317 |
| The whole share, and at least 32 calls | 0 to 330 in ten bursts | 5.6 to 9.4 | 233 |
| The same, and runs keep their instance at reads | 0; 0 | 3.5; 4.2 | 168 |
| **A third of the share, and at least 8 calls** | 0 in six bursts | 2.6 to 4.2 | 173 |

A lower limit after each refused commit was not built, because the memory is full by the first refusal.
**Cost.** With 2 GiB the burst took 0.5 and 0.8 s, against 1.1 s twice without the bound and 0.5 and 0.4 s with the clients' admission.

## A queue for each function

All functions shared that mean and one queue, so a model-run test's [overload of large writes got another function's small calls refused](independent-tests-of-the-speed-changes.md#the-last-changes).
Now each function has its own mean, waiters and refusals, and the queues take turns for free slots. A function may use what the others leave of the bytes, and always an equal share.
A mean for each function alone would have left the small calls behind the large ones in the common queue.

In `TestBacklogOfCallsWithLargeWritesDelaysNoOtherFunction`, the small calls' p90 is 424 ms with one queue. The test allows 200 ms. It was not measured on real processes.

## Runs that wait for a read

Once the instances in use are half of a function's share, a run ends at a read that needs a request, and starts again with the result. That applies to the first four reads of up to eight keys. Doing so always would
cost a second run for about one call in eight. The sequencer's deferred read was not reused, because it needs a queue, and would report the object as contended. The random simulations restart a quarter of their calls.

## Results

`bench regional --call --servers 10 --groups --latency 15ms --rate 3000 --watchers 1000 --dispatchers --server-memory 512MiB` for 10 s, on four cores of a busy machine. One server was stopped for half of the time, for 2 to 40 ms at once.
Three alternating runs:

| | misses | p99, ms |
|---|--:|--:|
| before | 99; 437; 28 | 872; a miss; 737 |
| the limit | 1; 0; 0 | 635; 420; 403 |
| and the sandbox and the hot queue | 0; 0; 0 | 451; 379; 434 |

In the simulator, a leader with iterations of 16 ms refused 1,901 of 3,624 calls before, and none now.

Five servers on one core, with 1,024 calls in flight, and then at five times the rate of that run. The host's speed varied between the two:

| | before | after |
|---|--:|--:|
| Closed loop, calls a second | 4,593; 3,109; 3,985 | 5,335; 4,685; 3,976 |
| Overload, commits a second | 1,719; 2,164; 1,974 | 4,759; 2,736; 4,830 |
| ... of the closed loop | 37, 70, 50% | 89, **58**, 121% |
| ... p99 of the failures, ms | 659; 56; 180 | 103; **1,524**; 174 |

An earlier pair had 96% of 3,413 before, and 79% of 5,168 after. So the aim of 85% is not reliably met. A refusal still takes a request and a response, which had about a seventh of one profile at three times the capacity.

**Cost.** More calls run at once, so runs per commit rose from 1.01 to 1.04 in that closed loop, and the median accepted call of the earlier overload took 54 ms instead of 17. The limit of clients no longer counts the worker.
So where calls saturate a server, its clients fall to their 32 transactions; that was not measured.

## What is left of the p99

With a round trip of 10 ms, a call on one shard takes 11 ms in its leader. One that needs another shard reads it, in one or two round trips, and commits in three: the leader is a replica, so another server coordinates.
A call on a hot object waits for such a batch and then for its own, so its median is 47 ms. Sending all Prepares from the leader would save half a round trip. A forwarded call takes one more.

## Tests

- The simulator's `TestServerWithLongIterationsRefusesNoCallThatItCanFinish`, `TestStallRefusesNoCall`, `TestBurstOfCallsWithLargeWritesFitsInCommitMemory` and `TestTenThousandCallsPerSecondCommitOrAreRefusedEarly`
- The sandbox's `TestCallsThatWaitForReadsLeaveInstancesToOthers`
