# Where a call's time goes

**Problem.** On five servers with 16 cores and the large fleet, `Call` committed 18,900 reassignments a second at a p99 of 9.5 ms with 64 in flight. Plain code did 33,000 with 96, although it needs more round trips.

**Method.** A temporary build, which is not in this history, recorded the phases of every fourth call, from its start on the leader's event loop to its answer. It could also switch designs while it ran.
All figures are of `qgraph bench regional --call` with `--server-cpus 4`, the servers on 16 cores and the driver on 12, on an otherwise idle virtual machine. Runs took 2 to 4 s, and one setting varies by 10 to 20% between clusters.

## The phases

Means in us of the calls from p40 to p60, and of the slowest 1%. The large fleet, `--hot-uniform`, 64 in flight. Both columns are single runs on one cluster.

| phase | least | before: typical | slowest 1% | after: typical | slowest 1% |
|---|--:|--:|--:|--:|--:|
| From the loop to the start of the run | 1 | 226 | 341 | 116 | 202 |
| The run, with its waits for other shards | 11 | 72 | 1,139 | 59 | 910 |
| Reruns, and the wait for a batch; encoding | 0 | 8 | 80 | 6 | 8 |
| From the run to the loop | 1 | 152 | 727 | 67 | 230 |
| Commit: vote, two followers' syncs, answer | 540 | 1,828 | 7,502 | 1,274 | 4,714 |
| **On the server** | **553** | **2,291** | **9,793** | **1,526** | **6,068** |
| Calls that read another shard | | 2% | 48% | 1% | 55% |
| Calls that ended on a server with running helpers | | 47% | 18% | 100% | 100% |
| The client's p50 and p99 | | 2,800 | 8,700 | 1,920 | 5,860 |
| Calls a second | | 20,400 | | 29,700 | |

The least run is [the function linked into the server](function-sandbox.md#on-the-path-of-a-real-call), and the least hand-off a few cache misses between spinning threads.
The least commit is that of one client alone, in the same build: 536 to 783 us in six runs. One sync takes about 200.

A read of the leader's own shard makes no trip. A call passes from the loop to a worker once and back once, and each pass takes all the calls that are ready.
A run on a hot depot, from a profile of one server:

| us per run | guest | reads | writes | other host calls | reset | transaction and worker | sequencer | sum |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| | 13.4 | 5.5 | 2.2 | 1.4 | 2.9 | 5.9 | 2.3 | 33.6 |

**So the sandbox is 3% of a call's time, and the hand-offs 16%.** Most was the commit, and that was slow because the [helpers](polling-helper.md) did not run. Five servers with two helpers each spin on 15 cores.
The thread that was woken for the calls took the core of a helper, which then counted as preempted, and stopped for 3 s.

## Helpers run the calls

While the helpers spin, those that do not poll take the worker's tasks. A function may block or compute for a second, so the task gets a context whose `Done`, or whose `Err` after 0.3 ms, makes another goroutine that helper.
Every wait of a call already selects on `Done`, and the meter calls `Err` after each quantum. A wait that did neither would only cost a helper for that time.

Calls a second and the p99 in ms. Each column is one cluster, on which the designs took turns.

| in flight | calls run on | first cluster | second cluster |
|--:|---|--:|--:|
| 96 | woken goroutines | 25,400; 10.2 | 23,600; 11.4 |
| | **the helper that does not poll** | **36,700; 6.1** | **31,700; 8.4** |
| 128 | woken goroutines | 29,200; 11.5 | 28,300; 13.6 |
| | **the helper that does not poll** | **38,600; 8.8** | **36,900; 9.2** |
| | ... and a task waits 3 ms for it, instead of 1 | 40,000; 7.4 | 37,400; 8.6 |
| 192 (two other clusters) | woken goroutines | 35,200; 14.4 | 34,800; 14.1 |
| | the helper that does not poll | 44,200; 10.7 | 42,100; 11.3 |
| | both helpers | 35,000; 17.9 | 39,700; 13.7 |

With 96 in flight the longer wait was worse (32,900; 9.2 and 30,400; 8.8), so it stayed at 1 ms.

**Not kept: the event loop runs a call itself** while it has no helpers, with the same context. One client's call spent 150 us less in hand-offs, which its p50 did not show (0.94 and 0.98 ms against 0.83 and 1.04).
With 64 in flight on the small fleet, one call per iteration gave 18,200 a second instead of 17,900, for 344 us of CPU instead of 382. Up to four gave 16,500. That does not pay for user code on the thread that answers pings.

**Not built: reads from this server's followers.** They would spare a transfer its two trips on five servers. But followers apply late, and one stale read refuses a whole batch.

## Helpers start earlier

With 32 or 64 calls in flight an input waited about 400 us for the loop, just below the 500 at which helpers started. They now start at 250.
Three alternating runs on the large fleet, 2 or 3 s each. Cells are the median rate with its range, the median p99 in ms, and the median server CPU per commit in us.

| load | 500 us | 250 us |
|---|--:|--:|
| `Call`, 32 in flight | 11,400 (11,000-11,500); 6.4; 547 | 18,400 (18,100-18,900); 4.6; 807 |
| `Call`, 64 | 19,000 (17,900-24,900); 8.3; 552 | **28,200 (27,900-30,300); 5.4**; 541 |
| `Call`, 96 | 28,900 (27,700-31,400); 9.3; 515 | 31,800 (28,900-33,300); 7.7; 476 |
| plain code, 64 | 26,500 (18,900-28,500); 6.8; 516 | 28,700 (27,500-29,500); 6.0; 506 |
| plain code, 5,000 a second: p50 and CPU | 2.5; 692 | 2.4; 720 |
| plain code, 10,000 a second: p50 and CPU | 2.3; 459 | 2.3; **766** |

**The price is CPU at a moderate load,** on cores that were idle: two thirds more at 10,000 a second, for no lower median. Those runs were of 3 s with new clients, so their start may have kept the helpers on. No longer run was made.

## One depot collapsed after some seconds

`--single-depot --clients 50 --latency 0.5ms` began at 19,000 a second. Within 20 s both clusters were at 9,000, with two runs per call, and stayed there. On four busy cores that took two seconds.

A log of the refusals and of placement's decisions showed the cause. When a truck came to the depot, a batch's sample saw shipments enter that container, and moved them to the truck's old shard. The next batch still had their old locations.
A refusal names one shard's moves, and a redirect passes the directory, so three moved shipments used up a batch's four attempts. All its calls ran again. The batches grew beyond the 512 operations of a sample, so the truck never came.

| four busy cores, 512 in flight, one run of 6 s each | calls a second | runs per call | refused attempts |
|---|--:|--:|--:|
| before | 3,200 | 2.39 | about 300 |
| In a batch, an element follows its container only into the contended group | 9,000 | 1.14 | 0 |
| ... and a batch's sample may have 2,048 operations | 13,200 | 1.14 | 0 |

The last step may be noise, since the cores' speed varied as much. In the simulator, `TestCallsOnAHotDepotThatReceivesTrucks` went from 1.39 to 1.04 runs per call, and from a p99 of 49 to 24 ms.
The price: a shipment that a batch moves out of a hot depot keeps its group until a later transaction uses it.

## Results

**T2 is missed.** With 64 in flight, `Call` commits 28,200 a second at a p99 of 5.4 ms. That is 1.7 times the [stored procedure's](commit-path-figures.md) 16,700 at 7.0 ms, which was not measured again, and had longer runs.

**T9 is not shown.** With 16 cores, before the change of placement, the first 3 s of two clusters gave 19,700 and 19,200 calls a second with 512 in flight, and 21,000 and 17,100 with 1,024. It was not repeated there.
With the servers and the driver on four busy cores, three alternating runs of 10 s with 1,024 in flight and `--latency 0.5ms` gave the following. The invariants held.

| one depot | per second | p99, ms | runs per transaction |
|---|---|---|---|
| `Call`, 65449abf | 3,254; 8,158; 4,707 | 1,073; 979; 598 | 1.95; 1.34; 2.28 |
| `Call`, 46ba526a | 5,649; 11,337; 11,084 | 289; 412; 177 | 1.15; 1.15; 1.16 |
| plain code, 46ba526a | 1,122; 2,857; 3,043 | 1,491; 516; 893 | 2.01; 2.02; 2.02 |

**T10 is missed on those four cores,** which are too few for a fair test. `qgraph bench overload --server-cpus 1 --duration 4s` at 46ba526a offers four times the capacity, with a maximum queue delay of 100 ms.

| cores of the five servers; of the driver | | goodput, % of the capacity | refusals' p99, ms | unknown outcomes |
|---|---|---|---|---|
| 2; 2 | `Call` | 107; 120; 121 | 1,925; 676; 389 | 4 in the first run; the others' reports were truncated |
| 2; 2 | plain code | **20; 21; 27** | 3,408; 6,029; 3,621 | 1,240; 1,836; 1,354 |
| 1; 3 | plain code | 80 | 144 | the report was truncated |
| 1; 3 | plain code, 65449abf | 86 | 129 | 0 |

In the second row the driver had to start up to 44,000 transactions a second on two cores, so it was probably the one that collapsed. The last two rows are single runs, whose final check did not finish; two more did not start in time.
Calls keep their goodput, but are [refused late](admission.md#open). The half of T10 with a dying server was not run.

## What stands in the way

- **T2: the commit.** It is 1,274 of a typical call's 1,526 us, and the loops are saturated at 42,000 to 44,000 a second. A free function and free hand-offs would save 16%.
  Of the slowest 1%, 55 to 90% read another shard, and then commit on several.
- **T9: one core runs a depot's calls.** A call takes 41 to 53 us with its reruns, so that core is full at 20,000. The profile above is flat, and 13% of the calls run twice because they read another shard.
- **T6: the machines.** On 120 of them, [the bare messages of a call](where-the-time-goes.md) have a p99 of 39 to 45 ms, above the target of 25. One run at fddb71b4 had a p50 of 10.3 and a p99 of 166 ms, with no miss.
- **T12: wake-ups.** Servers with three cores have no helper for calls. In that run a call took 9.3 wake-ups, and a plain commit 6.6. In a closed loop, Go's scheduler and its wake-ups had 14% of the servers' CPU.
  Running calls on the event loop would remove part of that.
