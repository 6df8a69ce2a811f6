# Where the time goes at the peak

**The question.** On 120 machines at the whole peak, what does a typical reassignment wait for, and what does the slowest 1%? How far is each from the floor of the same machines?
One machine cannot answer: it has neither a network's cost per packet nor hosts that stall, and it saturates at a fifth of the peak.

**Method.** 120 virtual machines of 3 cores and 32 drivers of 4, with an idle round trip of 2 ms through user-space tunnels. The large fleet, 40,000 reassignments a second with Zipf's skew, 6,000 views a second and 30,000 watchers.
`qgraph bench` divides each request's time by `Stats.Timing`. On each machine, a probe read `/proc/stat`, the threads' `schedstat` and the server's metrics before and after a run, and a real-time thread recorded every stall over 20 ms.

**The limit** is counted by sending only the messages and syncs of one reassignment on the same machines, minutes earlier: one read round, a commit at the leader, and two followers' syncs, at 40,000 a second.
It has no conflicts, transfers, views or watchers, so no real run can reach it. Without the read round, it bounds `Call`.

## Before any change: 7ac62f6b

One run of 30 s each. Times are in ms. A phase's time is the mean of the requests between two percentiles, and misses rank last, with the time that they took to fail.

| | p50 | p99 | missed | requests | client | admission | reads | hot object's queue | commit |
|---|--:|--:|--:|---|--:|--:|--:|--:|--:|
| limit, with a read round | 10.4 | 71 | none | | | | | | |
| plain code | 26 | 2,327 | 0.82% | typical: p40 to p60 | 0.8 | 0.2 | 7.6 | 0.1 | 17.7 |
| | | | | p90 to p99 | 4.9 | 82 | 92 | 170 | 132 |
| | | | | slowest 1% | 1.7 | 21 | 81 | **1,239** | 45 |
| plain code, just after the load | 45 | a miss | 2.1% | typical | 1.2 | 3.5 | 13.5 | 0.2 | 28 |
| | | | | p90 to p99 | 6.2 | **305** | 109 | 273 | 155 |
| limit, without a read round | 7.3 | 45 | none | | | | | | |
| `Call` from 30,000 dispatchers | 33 | a miss | 1.0% | typical | 0.9 | | | | 33 |
| | | | | p90 to p99 | 3.4 | | | | 416 |

The load of 2.27 million objects ended on half of the drivers after 18.3 s, on 90% after 25.5 s, and on the last after 27.9 s.

| plain code: % of a machine's core time | servers: median | 90th percentile | highest | drivers: median | 90th percentile | highest |
|---|--:|--:|--:|--:|--:|--:|
| computing: qgraph in user mode | 11 | 14 | 16 | 14 | 17 | 21 |
| sending and syncing: qgraph in the kernel | 6 | 6 | 6 | 7 | 8 | 8 |
| sending: the tunnel, and all other processes | 33 | 39 | 42 | 22 | 24 | 26 |
| waiting for the disk | 3 | 3 | 4 | 0 | 0 | 0 |
| waiting for the host (stolen) | 12 | 47 | 59 | 10 | 29 | 58 |
| idle | 35 | 44 | 48 | 46 | 54 | 58 |

A sync took 1.2 ms, and one was in progress 69% of the time. Only three servers stalled for over 50 ms.

**Why the last were last.**

- *Waiting for others.* The slowest 1% waited for their turn on a hot depot. A turn took 21 ms, of which 13 were the trip to the client and back.
- *Slower machines.* A tenth of the machines lost about half of their time to the host. Commits took 7 to 10 ms at most leaders with little stolen time, and 36 to 40 ms at the worst. The drivers' p50 ranged from 20 to 171 ms.
- *More work.* The servers sent 26 KB and 16 frames per commit, and the tunnels took twice qgraph's own CPU for that. While 30,000 sessions moved to their leaders, a quadratic unsubscription took a fifth of each event loop, and admission refused 60,000 calls.
- *No fault.* There were still 142 elections, 350 suspicions and 118 resets of links.

So the machines mostly wait and send. The remedies are a shorter turn, fewer bytes and frames, and leaders that avoid slow machines without changing all the time.

### Views taught the client to fetch 30 unused objects per read

Views of 38 KB raised the servers' output by 103 KB each. A client [learns which references its transactions follow](short-path.md#selected-referents), and asks for those referents with each read.
It counted a traversal's objects as followed, although the servers fetch those themselves, and credited each key of a wide read with a whole saved request. So one view in eight transactions made every reassignment ask for all referents.
Now traversals are ignored, and the keys of one request share its credit. On ten local servers with views in the peak's proportion, the bytes sent per commit fell from 20,465 to 10,654 (one run each; it is a count).

## After the changes: 7f7a50ca

It also has [shorter turns](turns-on-hot-objects.md), [steadier leaders](stable-leadership.md) and a [cheaper unsubscription](warm-up-refusals.md). **These hosts were slower than the first run's:** the limit's p99 was 123 ms instead of 71.
Each row is the run with the median p99 of three, or the only one. [Earlier figures](earlier-figures.md#7f7a50ca) has the ranges.

| | p50 | p99 | missed | requests | client | admission | reads | hot object's queue | commit |
|---|--:|--:|--:|---|--:|--:|--:|--:|--:|
| limit, with a read round | 14.4 | 123 | none | | | | | | |
| plain code | 24 | 1,188 | 0.34% | typical | 0.9 | 0.0 | 7.5 | 0.1 | 16.2 |
| | | | | p90 to p99 | 9.4 | 9.0 | 79 | 78 | 111 |
| | | | | slowest 1% | 9.1 | 32 | 129 | **1,512** | 138 |
| plain code, just after the load | 23 | 1,540 | 0.39% | typical | 0.8 | 0.1 | 7.2 | 0.1 | 15.4 |
| | | | | slowest 1% | 41 | 59 | 285 | **1,272** | 314 |
| plain code, ten minutes of faults | 26 | 1,827 | 0.62% | typical | 0.9 | 0.1 | 7.8 | 0.1 | 17.8 |
| | | | | slowest 1% | 95 | 96 | 474 | **1,231** | 325 |
| limit, without a read round | 7.9 | 49 | none | | | | | | |
| `Call` from 30,000 dispatchers | 19 | 758 | 0.49% | typical | 0.7 | | | | 18.6 |
| | | | | slowest 1% | 15 | | | | 745 |

The load ended on half of the drivers after 16.4 s, on 90% after 18.8 s, and on the last after 21.2 s.

| plain code: % of a machine's core time | servers: median | 90th percentile | highest | drivers: median | 90th percentile | highest |
|---|--:|--:|--:|--:|--:|--:|
| computing: qgraph in user mode | 9 | 10 | 13 | 13 | 16 | 21 |
| sending and syncing: qgraph in the kernel | 6 | 6 | 8 | 7 | 8 | 8 |
| sending: the tunnel, and all other processes (3 without load) | 32 | 37 | 45 | 19 | 24 | 26 |
| waiting for the disk | 3 | 3 | 5 | 0 | 0 | 0 |
| waiting for the host (stolen; 1 without load) | 13 | 40 | 63 | 16 | 41 | 50 |
| idle | 36 | 45 | 60 | 44 | 56 | 61 |

The typical plain request takes 1.7 times the limit, and the p99 ten times. The servers send 16 KB per commit instead of 26, but still 16 frames, and the tunnels' share has hardly changed. So they pay per packet.

In between, fddb71b4 with a [milder admission](conflicts-as-congestion.md) ran once on quieter hosts, whose limit was 6.7 and 39 ms. Plain code had a p50 of 12.9 and a p99 of 831 ms, and missed 0.21%. `Call` had 10.3 and 166 ms, and no miss.
These runs cannot tell whether `Call` has become worse since, or only the hosts.

The ten minutes had 28 faults: ten pauses and ten kills of two servers, four isolations of two, two delays of 100 ms, a slow disk, and 1% loss everywhere. The longest stall of 59,810 probes was 2.8 s, so that of 11.7 s did not return. It is still unexplained.

### What stands in the way

- **A turn on a hot depot needs a client.** It takes 13.6 ms, of which 10.9 are the trip to the client and back. With 64 clients in the hottest queue, one cycle is 0.9 s. Only fewer turns help: fewer clients, counters or functions.
- **Slow machines.** A tenth of the machines have at most 60% of their CPU time, and which ones changes within a minute. Leaders flee them, in 91 to 165 elections per 30 s. Reads cannot be repeated at another replica, because only a leader answers.
- **Calls queue at congested servers.** Those were congested for 59 to 96 server-seconds per run, against 7 to 13 with plain code, and then run only 32 calls at once. More slots are the next thing to try.
- **Packets.** The limit needs 7.7 frames per commit, and the whole peak 16.4. Transfers, views and watchers cause most of the rest.

## Beyond the peak

**The question.** At which rate do 20, and then 120 machines saturate without boards, and what are they doing then? On one machine, five servers are the most that get cores of their own.

Twenty machines stop at 41,600 a second with equally hot depots. The typical request of 4,096 in flight waits 56 of its 86 ms for [admission](conflicts-as-congestion.md), while the servers use under one core each.
120 machines reached 73,000 with equally hot depots, and 131,000 without hot ones, in one run each. In both, clients refused most attempts in bursts. A milder admission reached 176,000, and 163,000 with `Call`, when the tunnels took 45% of a server's cores.

## More data, and faults

**The question.** Does the peak hold with 400 million objects, which exceed the caches, and while two servers at a time are paused or killed? Does the stall of 11.7 s return? One machine's disk holds a twelfth of that data.

One run, with a `--memory` of 3 GiB, the milder admission, and without the last change to turns. Half of the drivers had loaded their part after 290 s, 90% after 296 s, and the last after 329 s. A server then had 2.6 GB on disk, and the highest resident memory was 2,772 MiB.

| 400 million objects | p50 ms | missed | hot missed | servers' CPU per commit, us | longest stall of a probe |
|---|--:|--:|--:|--:|--:|
| the peak, 30 s from 40 s after the load | 49 | 2.5% | 19% | 2,223 | 3.9 s |
| the next 65 s, with three faults of two servers (31 drivers) | 31 | 1.5% | 13% | 1,790 | 2.3 s |

The load had left a debt of compactions, which took 43% of the sampled servers' CPU and wrote 3.5 GB a second in all. They run unpaced once they are behind, so the servers' threads waited for a core almost three times as long as with the large fleet.
The recorded histories and the check of all objects held. A settled cluster of that size was not measured. Pacing compactions by the event loop's delay is untried.

## The feed, a backup and a standby

**The question.** Do a consumer, a continuous backup and a standby keep up with 40,000 a second, and what do they and two indexes cost, when the servers have spare cores? One machine is saturated below that rate.

30 servers and 30 standby servers of 4 cores, the large fleet with equally hot depots and no boards, and one run of 30 s per row. The readers ran on machines of 8 cores.

| in use | txn/s | servers' CPU per commit, us | highest lags, s |
|---|--:|--:|---|
| nothing | 40,100 | 439 | |
| two indexes, a backup and a consumer | 35,300 | 752 | backup 18 |
| two indexes and a standby | 37,500 | 648 | standby 21 |
| *81e23616, which reads more ranges at once, on other machines:* | | | |
| nothing | 39,900 | 452 | |
| a standby | 40,000 | 569 | standby 8.3 |
| also two indexes, a backup and a consumer with four partitions | 24,300 | 1,000 | standby 15, backup 3.9, consumer 12 |

None keeps up within 2 s. The indexes raise the prepares per commit from 1.3 to 2.3, and the longer commits make admission lower the rate. Each reader is one process behind one tunnel; whether that limits it was not measured.
A promotion took 5.8 and 7.7 s, and the invariants held in both standbys.

**A wrong guess.** In the second row, the consumer seemed to be stuck. Its output went to `/dev/null`, which acknowledges nothing, as the command had said.
