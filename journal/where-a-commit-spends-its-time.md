# Where a commit spends its time on five servers

This continues [the polling helper](polling-helper.md). The goal was 70,000 reassignments a second at PostgreSQL's p99 of about 9 ms. **It is missed:** a quiet machine does about 45,000 at 10 ms.

## Method

`qgraph bench regional --fleet large --hot-uniform --pin-servers 0-15 --server-cpus 4`, with 64 clients on 12 other cores of an otherwise idle virtual machine with 32 AMD EPYC cores, from 10 s after the load.
A temporary build timed each phase, kept the helpers on, and switched between variants every second. So a run compares its variants on one cluster, with three to five samples of 0.85 s each. It did not check the invariants.
That build is not in this history. The machine has no hardware counters, and the same code differed by up to a third between runs.

## The table

The unchanged code, with 192 in flight. These are two of three runs; in the third the host withheld the cores for 17 s, and the p50 was 5 ms.
The floor is a prototype with the same messages, syncs and deltas, one thread per server and no other feature. It ran after each of the three.

| | qgraph | floor |
|---|--:|--:|
| txn/s | 44,900; 44,300 | 97,000 to 105,000 |
| p50, ms | 3.9; 3.8 | 1.7 to 1.9 |
| p99, ms | 10.1; 11.9 | 3.4 to 3.7 |
| server CPU per commit, us: user | 198; 191 | 11 to 13 |
| ... kernel | 134; 141 | 34 to 36 |
| client CPU per commit, us | 157; 154 | 24 to 28 |
| servers' socket writes or frames per commit | 3.7 | 2.7 |
| syncs per commit | 0.25 | 0.13 |
| one sync, us | 399; 428 | 348 to 402 |

Time per commit in us, of all five servers. Each has a loop and two helpers, so there are 111 us of loops and 222 of helpers.

| | the loops | the helpers |
|---|--:|--:|
| **computing:** taking inputs, ticks, the rest | 10; 10 | |
| front end and coordinator | 24; 23 | |
| leaders and followers, with applying | 42; 40 | 46; 42 |
| merging the executors' output, encoding frames | 14; 13 | |
| **receiving:** `epoll`, reads, decoding and checks | | 41; 40 |
| **sending:** socket writes | 4; 4 | 45; 43 |
| **disk:** starting syncs | | 10; 9 |
| **waiting** for an executor on another thread | 9; 8 | |
| spinning or asleep without work | 7; 13 | 78; 85 |

The followers' applying is about 20 of the executors' 85 us. Garbage collection took 0 to 1 us. No thread waits for the disk. The five servers share one virtual disk, which is never idle, at 11,000 to 12,000 syncs a second.

| one transaction, ms | in its function, which reads | committing | runs | transfers between depots |
|---|--:|--:|--:|--:|
| the median tenth | 0.8; 0.8 | 3.1; 3.0 | 1.00 | 4%; 5% |
| the slowest 1% | 4.3; 7.1 | 9.2; 10.8 | 1.03; 1.02 | 34%; 24% |

**Why the slowest are slow.** Not reruns. A tenth of all transactions are transfers, which have more round trips. And in a closed loop one stall of any process delays nearly all 192, so three stalls a second make up 1%.
In the four quietest runs, a goroutine of the driver woke over 3 ms late one to six times a second, and a loop waited that long for an executor up to about twice. Syncs of over 3 ms varied from 1 to 135 a second with the host.
Each loop also stalls for 1 to 3 ms once a second, to describe its 1,024 replicas to the controller. Which of these sets the p99 was not isolated.

## What stands in the way

**A commit is about 230 us of work,** without spinning and waiting. Sixteen cores, all busy and perfectly shared, would do 70,000 a second. Only larger batches lower that work: with 1,024 in flight it is about 180 us,
and the four quietest runs did 62,000 to 67,000 txn/s, at a p99 of 52 to 62 ms. With 128 they did 38,000 to 43,000 at 6.7 to 10.5 ms.

So the loop is no longer the one limit. Each attempt below that only moved work between threads gained nothing. The work itself would have to fall by a third, and no part is large: in a profile without helpers, on a busy machine, no function of qgraph
exceeds 1%, apart from prefetching (6%) and copying (3%). Sockets take 85 us, for about four frames, two of which answer the clients' two requests.

With 1,024 in flight, one server often had a half to a tenth of the others' iterations, and so probably most of the queue. It was in a checkpoint in only 6 of 24 samples. All five loops were over 85% busy meanwhile.
A closed loop collects its queue at the slowest server, but why that one was slower is still unknown.

## Two small gains, not kept

Thousands of txn/s with 192 in flight, in six runs. Each row differs from the first in one change. That first row has the dropped change "lookups and resets on the polling helper".

| | 1 | 2 | 3 | 4 | 5 | 6 | mean gain |
|---|--:|--:|--:|--:|--:|--:|--:|
| base | 33.7 | 40.1 | 44.7 | 45.2 | 44.8 | 48.8 | |
| followers apply at most once per millisecond | 35.2 | 42.0 | 46.9 | 44.9 | 45.0 | 49.8 | 2.5% |
| a client writes at once up to 4 pending calls, instead of 1 | 32.5 | 42.0 | 44.6 | 47.7 | 45.2 | 50.9 | 2% |
| checkpoints and compactions paused, as a bound | 38.3 | 44.1 | 43.8 | 46.4 | 46.4 | 52.4 | 6% |

Both gains are near the noise. What they remove is clearer. The first lowers the forks per commit by a quarter in every run, and the p99 was lower in five.
The second starts no goroutine for most writes. The client's CPU per commit went from 169, 189, 155, 175, 142 and 145 us to 161, 164, 156, 148, 147 and 137.
On a busy machine, with 1 or 4 clients and 8 to 64 in flight, it changed the servers' writes per commit by under 2%.

**Each failed scenarios of the simulator that pass without it,** and neither gain justified a search for the cause. The first failed `TestBulkJobUsesSpareCapacityWithoutDoublingTheP99` (2.02 times the p99). The second failed
`TestPlacementDoesNotCollapseOntoThePartitionOfACommonValue` (29 shards, where 30 are required) and `TestWorkersThatWaitHalfTheirTimeoutAreNotRefused` (74 refusals in one round). Both change only the timing, so those three probably pass with little margin.

## The targets

A build without timers, in which followers apply once per millisecond, on another such machine. Its cores waited 168 s for the host in 3,738 s of the comparison, and both systems were slower than before.
That is [the earlier command](commit-path-figures.md#method) with three alternating rounds of 12 s. No request failed, and both systems' invariants held.

| | txn/s | p50, ms | p99, ms | server CPU per commit, us | client CPU, us |
|---|--:|--:|--:|--:|--:|
| plain code, 128 in flight | 29,759; 31,728; 28,803 | 3.8 | 11.7; 10.6; 10.9 | 506 | 192 |
| plain code, 176 | 30,868; 34,922; 30,196 | 5.0 | 15.6; 11.9; 15.2 | 483 | 178 |
| PostgreSQL, row locks, 64 | 10,165; 11,889; 14,233 | 4.5 | 10.9; 10.5; 8.3 | 809 | 273 |

| | target | result |
|---|---|---|
| T1 | 5 times row locks, at no higher p99 | missed: 2.5 times, at 1.04 times the p99 |
| T4 | 100,000 txn/s without locality | missed: 40,500 at a p99 of 51 ms, in one run of 15 s on the large fleet, with 1,024 in flight and a contended host |
| T14 | 750 us and 10 KB per commit on 20 servers, at 5,000 txn/s and 0.5 ms | missed: 1,250 to 1,300 us and 24 to 27 KB, in three runs of 8 s on the small fleet. A commit has 9.3 frames, 2.9 syncs and 10.6 wake-ups. |

The runs of T4 and T14 did not check the invariants.

## No gain, or too little

| attempt | result |
|---|---|
| **A pipeline:** the front end runs while the executors do, and the loop joins only finished ones | The loop's own work fell to about 55 us, but a request needs more flushes, and the executors took longer. With 192 in flight: 38.1 against 36.5, and 49.6 against 47.8. With 96: 29.8 against 29.7, and 35.9 against 39.2. `reassign` with 1,024: 3 to 12% more, on a contended host. It also hides the executors' queue from admission control, and failed four scenarios of the simulator, which were not examined. |
| ... with one executor for the led shards and one for the followed | 43.1 and 52.1 with 192 in flight. But the leaders' thread then limits large batches: 40 against 47 to 51 with 1,024, and 25 to 33 against 33 to 38 on `reassign`, on that host. |
| ... and frames to peers at most every 200 us | 3.5 writes per commit instead of 4.0, and no more commits. |
| No fork for the inboxes, with 96 in flight | The same rate. At that load, forking three executors gains nothing. |
| Lookups and resets on the polling helper: a read's keys in the local directories, and a request's arena | The loop saved 3 us, and the helper spent 3 more. 40.1, 44.7, 45.2, 44.8 and 48.8 against 40.3, 44.9, 43.5, 44.3 and 48.7. |
| Prefetching the requests that the helper has decoded, and those lookups | The front end saved 2 to 3 us, and taking the inputs cost 1 more. |
| Profile-guided optimization | Runs 2, 4 and 6 above have it. Relative to the socket writes of the same run, the executors and the front end took 0 to 5% less. A first build takes 4.5 minutes of CPU. |
| TCP's short acknowledgement delay, as a suspect | There are 1.25 segments per data segment, and the timer is 0.3% of a profile. |

The client's profile has 31% in the Go scheduler, mostly putting threads to sleep and waking them, and 18% in system calls. It uses 7 of its 12 cores.
