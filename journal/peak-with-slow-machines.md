# The peak when a tenth of the machines are slow

**The question.** With boards and a tenth of the hosts short of CPU, 65449ab missed 49% of the plain reassignments and 9 to 19% of the calls on 120 machines, whose median was 30% idle.
Which waits and refusals cause that, and which remain after the changes to watches, admission, leadership and hot objects? One machine cannot answer: it saturates at a fifth of the peak with 20 servers,
and a slow server's share of the quorums, sessions and clients' requests depends on the cluster's size.

**The answer.** The collapse is gone, but the targets are missed: without a fault, the p99 of calls and of plain code on cold depots is 2.0 to 3.0 times the limit's, and plain code still misses on hot depots.

## Method

120 servers of 3 cores and 32 drivers, each running one part of this, with `--call --dispatchers` for calls:

```sh
qgraph bench regional --address $A --steps run --part $I/32 --start-signal $NAME --json \
  --rate 1250 --clients 2 --view-rate 187.5 --watchers 938 --warm-up 6s --duration 20s
```

On every tenth server, a real-time thread on each core spins and sleeps in turn, for 2 to 20 ms each. The hosts were not quiet either, so the runs are harder than intended. The limit is a program that sends the same messages and
does the same syncs at the same rate, without logic, boards or hot objects, and with leaders on the slow servers too. It ran for 4 s beside each pair of runs. A fault kills two servers after 3 s, and restarts them 8 s later; in each second run they are neighbours.

## Results

Times are in ms. Cold depots are those that are not hot. Errors include the warm-up. Stolen time is the hosts' own, without the injected half.

| run | limit's p99 | p50 | p99 | cold p99 | ... of the median driver | cold misses | hot misses | errors | visible p99 | watchers open: half, 90%, last driver, s | elections | stolen: median, 90%, worst server; worst driver, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Plain code, e851508a, 400 million objects,** directly after the load | 84 | 19 | 373 | 194 | 154 | 0 | 149 | 7,676 | 212 | 3.4, 3.6, 4.5 | 47 | 6, 29, 56; 57 |
| | 76 | 18 | 438 | 160 | 122 | 0 | 94 | 340 | 219 | 2.9, 3.1, 3.5 | 159 | 6, 25, 58; 52 |
| | 76 | 19 | 299 | 154 | 138 | 0 | 148 | 467 | 195 | 3.4, 3.5, 3.6 | 113 | 5, 29, 61; 46 |
| with a fault | 76 | 22 | 913 | 313 | 281 | 23 | 900 | 1,523 | 369 | 3.1, 3.3, 4.3 | 520 | 5, 25, 60; 55 |
| | 76 | 18 | 424 | 208 | 178 | 0 | 100 | 100 | 334 | 2.9, 3.2, 4.2 | 404 | 4, 26, 59; 52 |
| | 76 | 20 | 326 | 152 | 128 | 0 | 17 | 1,008 | 196 | 3.6, 3.8, 3.9 | 395 | 5, 27, 61; 51 |
| **`Call`, 1d2adedc, 2.3 million objects,** on other machines | 46 | 15 | 138 | 134 | 91 | 0 | 0 | 37 | 180 | 3.4, 3.7, 4.6 | 36 | 3, 15, 64; 48 |
| | 44 | 14 | 112 | 110 | 73 | 0 | 0 | 0 | 146 | 2.5, 2.7, 5.4 | 16 | 2, 10, 56; 48 |
| | 36 | 14 | 109 | 107 | 67 | 0 | 0 | 0 | 140 | 2.4, 2.5, 3.9 | 14 | 2, 10, 55; 41 |
| with a fault | 46 | 18 | 230 | 203 | 132 | 1 | 48 | 49 | 221 | 3.2, 3.3, 4.6 | 502 | 3, 16, 61; 51 |
| | 44 | 15 | 109 | 104 | 76 | 0 | 0 | 0 | 154 | 2.7, 2.8, 2.9 | 224 | 2, 10, 54; 41 |
| | 36 | 16 | 166 | 142 | 108 | 0 | 0 | 0 | 211 | 2.2, 2.4, 3.3 | 240 | 3, 16, 37; 38 |
| **add44365,** on the machines and data of plain code: `Call` | 62 | 58 | a miss | a miss | a miss | 20,032 | 3,676 | 58,577 | 1,065 | 16, 16, 16 | 105 | 7, 30, 60; 65 |
| plain code | 134 | 57 | a miss | a miss | 655 | 12,736 | 4,380 | 33,621 | 692 | 9.8, 10, 10 | 84 | 9, 26, 61; 62 |

A run has about 720,000 or 800,000 reassignments, of which a twentieth are hot. The two runs of add44365 followed a restart of all servers, and their hosts were worse, so they overstate the gain. The worst second's p99 of visibility in a run with a fault was 672 ms.

**Nothing was lost.** After the plain runs and two kills of all servers, the depots held exactly the 7,839,001 acknowledged commits. After the calls they held exactly 6,196,963, and the invariants held over all objects.
Every view and frame was consistent, and no server exceeded its `--memory`.

**Not run.** `Call` on 400 million objects, and the check of all those objects. A new binary did not reach two servers after all had been killed, so their shards waited for them, as [documented](../docs/limits.md), and those steps failed.
There was no machine time left for another load.

## Where the time goes

| phase | half, 90%, last | median healthy server: computing / kernel / tunnels / disk / stolen / idle, % | what the slow ones waited for |
|---|---|---|---|
| Load of 400 million objects, without injected stalls | 239, 248, 264 s | 16 / 11 / 10 / 1 / 3 / 57, over the whole load | The last driver lost 20% of its CPU; the median one lost 2%. |
| Plain code, third run | p50 19, p99 299 ms; the limit's are 6.9 and 76 | 11 / 6 / 36 / 2 / 6 / 35 | The slowest 1%: their turn 611 ms, commits 87, reads 59, the client's queue 0.3. Cold ones of 150 to 500 ms: commits 127, reads 91. |
| `Call`, third run | p50 14, p99 109 ms; the limit's are 4.7 and 36 | 12 / 7 / 40 / 2 / 2 / 36 | The slowest 1%: the call 170 ms, a late start in the driver 12. |
| Five times the peak, no boards; 119,000 a second commit | p50 1,147 ms; 41% missed | 14 / 7 / 42 / 2 / 6 / 28 | The client's queue: 982 ms of the median. Failures took 2.0 s at the p99. |

The servers with injected stalls were relieved of their shards, and were about 30% idle.

## Each change's gain

The hosts differed more between clusters than the changes did, so these were measured on one machine or in the simulator. Each file has the method, and says where a figure includes other changes.

| change | before | after |
|---|--:|--:|
| [A new leader resumes watched keys](watches-at-a-new-leader.md): worst visibility after a restart | 6.9 to 9.5 s | 0.45 to 0.58 s |
| [Departures are pushed at once](watches-at-a-new-leader.md): p99 of visibility | 95 to 97 ms | 52 to 57 ms |
| [Watchers are woken](waking-watchers.md): p50 of visibility | 38 to 41 ms | 29 to 32 ms |
| [Closes in constant time](watches-do-quadratic-work.md): slowest commit | a stall of 4.4 s | 71 ms |
| [Stalls are no congestion, and windows per server](slow-server-limits-all-transactions.md): refused on healthy shards | 72 to 91% | none |
| [Calls have their own limit](call-admission.md): misses beside a stalled server | 28 to 437 | 0 to 1 |
| [Starved servers are relieved](starvation-by-the-host.md): p99 | 46 to 48 ms | 33 to 38 ms |
| [Leaders spread](load-stays-on-few-servers.md): shards of the busiest | 22 | 11 |
| [Starved clients get no turn that they cannot use](turns-on-hot-objects.md): seeds in which others are refused | 7 of 8 | 0 of 32 |
| [Default refusals](slow-first-refusals.md): p99 of failures at five times the capacity | 2.3 to 2.4 s | 0.89 to 0.96 s |
| [A shared queue for several hot objects](several-hot-objects.md) | up to 27% refused | removed, because it broke two promises |

Three earlier clusters, with 2.3 million objects and one run per row, guided the work:

| commit | limit's p99 | plain: cold p99, hot misses | `Call`: p99, misses | what it showed |
|---|--:|--:|--:|---|
| add44365 | 46; 36 | 234, 2.5% | 553, 1,440 | The servers that lost half of their CPU kept their shards, and had more sessions than the others. All refused calls were theirs. |
| f70a72d3 | 109; 55 | 803, 11.5% | 500, 9 | Those were relieved, but servers whose stolen time came and went got their shards back: 330 to 540 elections per run. Drivers of 5 cores were starved. |
| b40d260d | 98; 62 | 449, 4.0% | 161, 0 | Hot depots remained. |

**Wrong guess:** that the clients' queue would dominate, as it had for 65449ab. In the first of those runs it was 6 ms of the cold transactions that took 150 to 500 ms.

**Five servers** kept their lead. In three alternating runs with 128 in flight, 1d2adedc had 2.40, 2.48 and 2.45 times PostgreSQL's rate, and 65449ab 2.58, 2.62 and 2.42. Their median rates were 41,546 and 39,789, or 36,767 and 37,370 with 96 in flight.
`Call` rose from 18,482 to 27,014; add44365 had 27,076 on another machine. Three runs of 1d2adedc on a contended machine had 29,316 to 40,586, against PostgreSQL's 10,903 to 15,128.

## What stands in the way

- **Starved drivers.** Each has 3% of the requests, so one can set the p99. The median driver's p99 of cold calls is 1.7 to 2.0 times the limit's, and that of all drivers 2.5 to 3.0. The limit's program needs less CPU in a driver.
- **More rounds than the limit has.** A tenth of the transactions have several shards. A commit takes 14 to 16 frames against the limit's 8 to 10, and tunnels take 36 to 41% of each machine. Three or four relays of watches send ten times the median's messages.
- **Turns on hot depots.** The client's round trip was 64 s of the 81 s that the third plain run's 13,943 turns recorded, and only 8,761 of them committed. Three drivers had 33 to 88% of each run's hot misses.
  [A turn cannot be shorter than its client's round trip](turns-on-hot-objects.md#what-stands-in-the-way). The next idea is to find why 37% of the turns commit nothing.
  `TestHotDepotRefusesNoClientOnASlowHost` is expected to fail: with a tenth of the clients slow, 13 to 60 of about 1,800 reassignments are refused (nine seeds).
- **Stolen time that comes and goes.** A server is relieved only after seconds, and a handover pauses its shard for about five round trips.
  No test shows the elections. Twenty simulated servers, of which two lost half of their CPU and the others steadily up to 40%, had 0 to 3 in the 20 s after the warm-up, all handovers.
- **Overload.** The first seconds' waits are [as long as a burst's may be](slow-first-refusals.md#what-no-rule-can-do). The run of 8 s did not show when they end.
