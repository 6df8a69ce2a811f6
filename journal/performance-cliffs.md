# Searching for performance cliffs

## The problem

Contention had been tuned on one benchmark's shape, and small changes to that shape cost seconds. `qgraph bench mixed` draws
applications from seeds, as the simulator draws faults ([benchmarks](../docs/benchmarks.md#searching-for-cliffs)).

## Choices in the benchmark

- **The p99 under load is compared with the idle median.** A median would hide a starving minority. For a kind that runs
  once a second, the p99 is its maximum.
- **The default round trip is 1 ms,** as in the targets for hot objects.
- **Rates come from a model,** not from measured latency, which would give a slower build less contention. Only the share of
  capacity follows the build.
- **A writer that thinks in every run must block other writers or starve.** So the writers of clusters and settings get one
  think time on top of their limit. Views get none.
- **The capacity is measured again after every five seeds.** Once objects moved, the first measurement was 7,200 to 8,100
  reassignments a second, against 14,000 before, and all later seeds ran beside half of that low figure.

## Results

Seeds 1 to 12, five servers and the driver on 16 cores, two such clusters on one machine, one run each. Times are p99 in ms.
141b739 had a capacity of 10,200 to 13,800 reassignments a second.

| seed | 141b739 | with advisory locks, before the fixes |
|--:|---|---|
| 1 | a cliff (the details were not kept) | wide view 836 |
| 2 | creates and dequeues refused and starved; scans starved; view 4,047 | dequeues starved; creates 4,555 |
| 3 | settings 171 | transfer 1,335 |
| 4 | collapse: every kind refused and starved, and 23,273 reassignments missed | none |
| 5 | scans starved | scans starved |
| 6 | first pages starved; the other kinds 1,606 to 1,974 | dequeues refused and starved; settings 2,212 |
| 7 | three kinds of writer, about 1,100 | five kinds, 164 to 1,278 |
| 8 | five kinds, 999 to 3,572 | dequeues refused and starved; the other kinds over 3,000 |
| 9 to 11 | none | none |
| 12 | transfers and creates refused; settings 2,146 | three kinds, 659 to 938 |
| seeds with a cliff | 9 of 12 | 8 of 12 |

With refreshed views, automatic placement and the three changes below, 2 of seeds 1 to 20 were slow, and none was refused or starved:
seed 6 (dequeue 532 against a limit of 206) and seed 13 (relink 342 against 223). That run had the low capacity described above.

That result did not hold on new seeds at the full capacity of about 15,000. **At a347af0, 16 of seeds 121 to 150 had a cliff,** and seven
had refusals (133, 134, 141, 145, 147, 149 and 150). Dequeues were affected in ten of the 16. The machine's virtual CPUs waited 336 s for their
host, against 2,591 s of use. In seeds 134, 145 and 147 the reassignments were slow too, so those may have lacked CPU.
Of three seeds repeated in the simulator, 133 had its cliff there, and 140 and 144 did not.

## Causes

`go test ./internal/sim -run TestApplicationsHaveNoCliff -args -applications 50` runs the same applications in virtual time.

1. **An update's shared lock did not conflict with other updates' exclusive locks.** Two consumers of a queue both got their
   lock, and then each `Prepare` waited for the other's range. A writer of the settings waited for a reader that waited for a
   hot object, whose holder waited behind that writer. Only the 250 ms acquisition timeout ended such cycles. An update's
   locked reads now queue with the writers, under the same wait-die rule (`advisory/reads.go`).
2. **Scans and traversals did not renew a lease,** although the client assumed that they did. They now carry the lock's ID.
   A scan with a limit also asks for as many more items as its run has deleted.
3. **A wrong guess:** that a queue's consumers need batches. Commit d3e9511 made the start of a scanned and written range a
   contended key. But each member scans after the previous one, so a batch saves little, lasts long, and fails as a whole
   when the settings change. It was removed.

`TestConsumersOfOneQueueHaveNoCliff`, 180 dequeues a second from four clients, in virtual time:

| | dequeue p99, ms | settings p99, ms |
|---|--:|--:|
| neither 1 nor 2 | 588 of 772 starved | 4,723 |
| only 2 | 473 starved | 3,320 |
| only 1 | 117 | 17 |
| **1 and 2** | 52 | 18 |
| 1, 2 and 3 | 340 | 18 |

At 300 a second all commit, but the backlog grows: the p99 is 1,052 ms after 4 s, or 1,919 with 3.

The first simulated figures were misleading, because the simulator's caller runs 40% of views as updates. That did show a real
difference: a slow read-only function that runs through `Update` locks its reads and stalls writers, and through `View` it does not.

Conflicts on a busy range also lowered their client's admission limit, which refused its unrelated transactions. A range has no hot mark, so
such an update conflicts once at any concurrency. The congestion meter now omits those conflicts. In one run each of seed 133 on an overloaded machine,
missed transfers fell from 438 to 58, and missed creates from 1,548 to 286.

## The second search

The figures below are from the simulator, one run each, unless they say otherwise. Only 2 of seeds 121 to 150 failed there, against 16 on real processes,
whose round trip under load is about twice the 1 ms that the rates assume. `-application-round-trip 2500us` keeps those rates and makes 4 fail. Of seeds 1 to 100,
6 failed at 1 ms. There were five kinds.

### Consumers of a queue

Each consumer needed two conflicts to get a lock, and then scanned and committed through its home server: over four round trips each, and no batch.
Now the start of the range is the contended key, the request goes to its leader, and **the grant has the range's page**, long enough for all members. That is what d3e9511 lacked.
A batch takes one round trip and one commit.

| dequeue p99, ms | before | after |
|---|--:|--:|
| seed 84 | 158 | 34 |
| seed 147 at 2.5 ms | 434 | 63 |
| seed 149 at 2.5 ms | 1,176 | 42 |
| one range, four clients | 1,052 at 300 a second | 141 at 1,000 a second |

The first version had 2,436 in the last row: a refusal made the old first entry a contended key, so consumers queued under different keys.
A page still waits for the previous batch's decision. Showing prepared writes in it would save about 40% of a batch's time, but needs a new safety rule. It is not built.

### Tombstones at the head of a queue

A small program found this one, because the benchmark's queues reuse their keys. Every scan passed over all the entries that had been deleted before the head. A leader now remembers
the empty start of its last 32 scanned ranges, and shortens one when a key in it is written. The table below has both changes; they were not measured apart.

### Views of busy queues

Seed 133 has 536 dequeues and 196 views a second on seven ranges. Each row adds to the previous one.

| | dequeue p99, ms | expired locks | view leases |
|---|--:|--:|--:|
| at first | 4,579 | | |
| the page in the grant | 3,194 | 1,433 | 147 |
| [V4](views.md#markers), and views and writers ordered by arrival | 373 | 1,545 | 321 |
| scans extended before the locks, and phases of 10 ms | 38 | 0 | 136 |

A view waited behind an *older* writer, who waited for any view. Two views and two writers on two shards formed a cycle, which only the 20 ms timeout ended. Ordering by arrival
has no cycle, but then single views and writers alternate, and that chain grew without bound. With phases, all views of 10 ms overlap.

### Slow writers

A function that is slow in every run blocks the others for that long, but they waited for two or more such runs. A slow request was always the oldest,
and a transaction that waited for it on one key kept its other keys. Now a slow request counts as new, 30 ms separate two slow locks, and a request that meets one releases its keys and starts again
at each tick. All three end after 2 s, so nobody starves. They were measured together.

| worst p99, as a percentage of its limit | before | after |
|---|--:|--:|
| seeds 68, 79, 200 and 235 | 162 to 177 | under 70 |
| seed 63 | 165 | 73 |
| seed 247 | 549 | **127** |

| failed attempt | result |
|---|---|
| Count a request as younger by three run times | A slow function beside a hot depot took 2.0 s against a limit of 1.2. |
| Refuse any reader that would overtake an older writer | A hot depot's readers had a p99 of 260 ms against a limit of 100. Now only a slow reader is refused. |
| Lock a slow writer's reads from its first grant | No gain in seed 247, and the settings' writer passed its limit in seeds 7 and 63. |

### Moves and large updates

A move's shared lock lasted its whole 200 ms in seed 150, probably in a deadlock with a voted writer. It now expires like a view's.

The scheduler at first paced every large update: 0.4 to 1.6 s in five of 51 seeds. Two allowances for a burst of them failed its test of bulk jobs, with a p99 of 91 and 29 ms against
a limit of 22. It now tells a job by the interval between one client's updates. Random arrivals are sometimes as close, so a client that has shown a long interval gets four exemptions.
A failed attempt does not count either. These fixed seeds 211, 300, 303, 323 and 340, but not 243 and 316. Seeds 300 to 345 were new, and had no other kind of cliff.

### Real processes

Twelve seeds, chosen around those that had a cliff. Five servers and the driver on 16 cores, two such clusters on one machine, one run each. **11 had a cliff
at 63d8d07, and 7 at 831bb91.** The capacity rose from 8,100-10,000 to 9,600-14,100, and the load with it. Cells are the worst p99 in ms, with its limit in parentheses.

| seed | kind | 63d8d07 | 831bb91 |
|--:|---|--:|--:|
| 133 | dequeue | refused and starved | 2,245 (178) |
| 134 | large update | 2,343 (999) | no cliff |
| 135 | dequeue; then large update | 259 (175) | 369 (252) |
| 136 | relink | no cliff | 451 (250) |
| 140 | dequeue | 2,753 (152) | 187 (170) |
| 141 | transfer, 259 and then 316 a second | 4,555 (326) | refused and starved |
| 144, 146, 147 | dequeue, settings, relink | 185 to 297 | no cliff |
| 145 | | no cliff | no cliff |
| 149 | dequeue | 156 (152) | 144 (93) |
| 150 | transfer | 2,425 (618) | 2,916 (566); one refusal |

At half of the capacity, a reassignment's p50 is 1.4 to 4 times its idle latency, and a lock probably lasts as much longer. So a rate that would occupy an object for half of the time at 1 ms
can saturate it. That does not show that these loads are infeasible.

## The third search

The simulator shows the cliffs of real processes if it has a 2.5 ms round trip, and keeps the rates *and the limits* of 1 ms. Of seeds 121 to 160, five then failed: 133, 134, 135, 141 and 150.

```sh
go test ./internal/testing/sim -run 'TestApplicationsHaveNoCliff/^135$' -v -args -applications 135 -application-round-trip 2500us
```

| kind | seeds | fix | p99 as a share of its limit |
|---|---|---|--:|
| Automatic moves override a large update's lock, six times in a row | 134, 135 | [only older moves do](batch-priority.md) | 106 to 77%, and 125 to 37% |
| A lease expires while the server waits for a read under it | 141, 150 | the lease is longer meanwhile | no better |
| A view's lock refuses a batch, or deadlocks with it | 150 | the batch passes it | 196 to 132% |
| Blind writes of one key, which no seed has | | a grant waits for a queued `Prepare` | 876 to 40 ms, after a fault of the new priority |

Two kinds remain, and both are beyond what locks can do at that round trip.

- **Reads under the lock whose keys the hot value selects** (141). Each takes two round trips, so the hottest root is occupied for more than all of the time. The root has too many references for its grant to bring them.
- **Hundreds of views a second of queue heads that change as often** (133). A third of the views keep their locks through a rerun, and those overlap. Only old versions could serve them.

On real processes at ec29017, seeds 135, 136, 140 and 149 had no cliff in one run each. Seeds 133 (dequeue 2,310 ms against 131), 141 (refused and starved) and 150 (relink 1,769 against 391) still had one.
**Of seeds 5000 to 5049, on which nothing was tuned, 11 had a cliff:** 5002, 5011, 5012, 5017, 5026, 5027, 5036, 5038, 5042, 5045 and 5048. Seed 5012 had refusals and starvation, and dequeues were slow in five.
They were not diagnosed.

## Small programs

Five servers and the program on four cores of a busy machine, at most 3 s per row, one run each. Cells are commits a second.

| program | workers | 141b739 | now |
|---|--:|--:|--:|
| take the first of 100,000 queued jobs | 1 | 13 | 250 |
| the same | 32 | all fail | 1,366 |
| the same, after 30,000 more were to be taken | 1 | 1 | 326 |
| a sequence number, and an object named by it | 32 | 1,130 | 2,498 |
| a leaderboard in a hand-written index | 32 | 1,003 | 1,256 |
| transfers between 20 accounts | 32 | 875 | 1,124 |
| a list that grows to 3,000 references | 16 | 293 | 617 |
| a view of 10,000 keys | 1 | 20 | 16 |

## Idle waits

`Wait` validated once a second, because invalidations can be lost and covered only bodies. A request parked at the leader would have used the budgets of requests, and looked like a
slow server. Instead the validation subscribes, and the home server wakes the client whenever a subscription may have been lost. Cells are the cores that five servers use, over 5 s.

| | 141b739 | now |
|---|--:|--:|
| no request | 0.21 | 0.12 |
| 10,000 idle `Wait` calls | 1.06 | 0.13 |
| 10,000 idle watches of one key each | 0.35 | 0.45 |

## Still open

- **Idle watches** are no cheaper. Each asks its home server once a second, and every watched shard closes a time every 50 ms (H5).
- **Seed 247:** a transaction with two hot roots can still meet one slow writer on each.
- **Seeds 243 and 316** have a slow large update, and **150** has a hot root with slow and large updates. They were not diagnosed further.
- **Transfers between two hot roots, with reads under the lock** (seed 141) reached 89% of their limit at 2.5 ms, and starve on real processes.
  A later model-run test found 11% of the limit at 1 ms and 50% at 2.5 ms. At 4 ms, 326 transfers were refused, and locks restarted 9,600 times for 1,088 grants. Each transfer holds two roots for
  three dependent reads, so they probably offer the hottest root more than all of its time. No fix was tried. `TestTransfersWithDependentReadsDoNotStarve` is expected to fail.
- **Wide views and large updates delay writers through CPU.** On four busy cores, the writers' p99 rose from 31 to 87 ms in `view-20000`, and from 93 to 471 in `large-update`,
  which holds the hot object during its second run. A profile of the servers in `view-20000` showed no single cause. `TestLargeUpdatesDoNotTripleTheP99OfOtherWriters` is expected to fail. It has no view.
- **Contended machines.** With a round trip of 4 ms and the rates and limits of 1 ms, one of the seeds 1 to 6 has a cliff in the simulator. `TestApplicationHasNoCliffOnAContendedMachine` runs it, and is expected to fail.
