# One scheduler, and limits that servers grant

This replaces the client's controller and the server's shedding of [overload.md](overload.md). Unless stated, figures are single runs of
3 to 8 s on a 32-core virtual machine, with five servers, 0.5 ms of injected delay and `--groups`. Its host was at times contended, so compare only within a row.

**Problem.** One worker with 1,000 objects per commit raised the dispatchers' p50/p99 from 7.4/19.7 to 21/63 ms. With 64 workers the run did not end within 30 s, and on
four cores it returned `ErrUnavailable`. Moves, transfers and the controller each had a throttle with its own baseline, and backups and `verify` had none.

## Background work

| question | option | verdict |
|---|---|---|
| Where? | Priority queues on leaders and followers | Not built. Links and logs are ordered, so every rule that relies on that order would need a new proof. |
| | Delay whole requests at the front end | One commit is about 30 ms of CPU on every server, which is the p99. |
| | Also spread each request's messages | Chosen. To the protocol it is network delay. Locks are held longer, so a waiter ends the spreading. |
| How fast? | Until the event loop's delay reaches a fixed target | Misses disks and links, and no target suits both a laptop and a contended virtual machine. |
| | Until latency exceeds its recent minimum | The old throttles. The minimum must drift upwards, and then follows the job. |
| | Until latency exceeds that in a pause of all servers | Chosen. Cluster time makes the pause free to coordinate. It costs the job 8%. Above 40 ms of commit latency the pause is too short: a model got twice its share. |

`qgraph bench jobs`, dispatchers at a quarter of capacity:

| job | target | p99 without | with | share of spare |
|---|--:|--:|--:|--:|
| 1 worker, before | | 19.7 | 63.5 | 124% |
| 1 worker | 1.4 | 17.4 | 39.4 | 85% |
| | 1.3 | 16.5 | 33.0 | 62% |
| 64 workers | 1.4, stale baseline | 18.4 | 151 | 121% |
| | 1.3 | 16.2; 23.2 | 30.2; 39.2 | 110%; 51% |
| 16 MB | 1.4 | 18.3 | 43.8 | 92% |
| | 1.3, contended host | 19.5 | 219 | |
| marked | 1.3 | 17.9 | 25.9 | 51% |
| `import` | 1.3 | 22.7 | 27.9 | 68% |
| `backup` | 1.3 | 18.7 | 26.6 | 95% |
| `verify`, its scans not yet marked | 1.3 | 21.0 | 63.5 | 115% |
| `verify`, marked, on four shared cores | 1.3 | 47.1 | 75.8 | 84% |
| drain, 7 servers | 1.3 | 28.2 | 52.0 | |

The two halves of T16 conflict. Where latency is CPU time, it grows as 1/(1 − utilization), so it doubles when a job takes half of what is spare. The simulator's
CPU model shows that. 1.3 favours the latency. On four shared cores the guaranteed tenth of a core is already too much: four workers raised the p99 from 30 to 159 ms.

What went wrong:

- Reads of 200 keys were below the threshold, and 64 at once raised the simulated p99 to 276 ms. An update's read is now large from 100 keys.
- Commits waited behind their client's reads until the floor had passed them. They now go first, and are dated ahead by twice the recent wait.
- Pacing every large update took one of 100 objects from 15 to over 240 ms in a simulated application, where lock conflicts, not CPU, had driven the rate to its minimum. Occasional ones now
  start at once. So does a job's first transaction, and a job that pauses for 200 ms between commits is not spread.
- After 64 workers stopped, the cluster was unavailable for 4 s. A local run showed a stall, and then 129 recoveries on one server: every vote of one attempt
  probed all 640 participants. A server now recovers one vote of a wide attempt at a time. The cause of the first stall is not known.

### A loader that throttled itself

`bench regional --steps load --fleet large` wrote 53,000 to 74,000 objects/s on an idle cluster, and 141b739 over 200,000. Its unmarked batches lie on both sides of `LargeCost`, so
the smaller ones were the foreground for which the larger ones were paced. `foreground_slowdown_percent` was above 0 in 17 of 28 samples of one load, and in none during `import` and
`restore`, which mark every batch. Those two take 1.5 times as long as in 141b739 for another reason, which is not known.

| option | verdict |
|---|---|
| Mark the benchmark's batches | Not built. It leaves every application's loader as slow. |
| Ignore all commits of a session that runs a job | Not built. An application that shares one client between a job and its small transactions would lose its protection. |
| Ignore commits of 16 or more writes that have no reads, or whose session has large updates | Chosen. The first condition needs no state, so it holds for a loader with many sessions. |

The load now writes 297,000, 437,000 and 518,000 objects/s on a quiet machine. The gauge was above 0 in 2 of 13 samples, near the end, probably because the last batches have fewer than 16 objects.
The cost: background work does not yield to a workload that consists only of blind batches.

## Limits

The delay of the event loop was chosen over commit latency, because latency needs a baseline, and a slow network would lower the limit for nothing. A client
talks to many servers, so its requests carry a sequence number, from which each server knows its fraction of them.

| `qgraph bench overload`, servers on 5 cores | goodput | attempts | refusal p99, whole and second half | timeouts |
|---|--:|--:|--:|--:|
| before | 76% | 1.76 | 3,228, 53 ms | 14,748 |
| delay, plus conflicts against a target of 50% (wrong guess) | 52% | 2.12 | 2,998, 49 ms | 1,054 |
| 15% of conflicts on busy servers; refusal by predicted wait | 80% | 1.51 | 799, 32 ms | 25 |

`bench reassign --concurrency 4096` took 1.30 attempts per commit before, 1.73 with the wrong guess, and 1.45 to 1.59 with 15%, on a contended host and beside other
changes. Servers now count as busy from 0.7 ms of delay instead of 2 ms, which was not measured on that machine.

A fast cluster reaches its knee through conflicts while its loops still take 2 ms. A refusal itself waits for nothing; the time from the scheduled
arrival includes the driver's lag, which was not measured apart.

- Deadlines alone cannot replace the growth detector. A queue that is limited to a quarter of the deadline refuses closed loops that would have met it, and a longer one
  drains too slowly. A comparison of arrivals and completions remains.
- With 1,000 blocked transactions the limit oscillated around their number. Slots now expire after 0.7 to 1.4 s.
- 1,000 simulated clients at their least limit made iterations so long that servers suspected each other. The gate ended that. Its first version could starve a server whose
  iterations were long for another reason, hence its floor of one request per 400 us.
- One closed loop of 4,096 on contended cores got 90,786 refusals. The likely cause, which did not recur: a server's refusal started the client's, and the workers' retries
  prolonged them. They no longer do. A closed loop that was once taken for a lasting overload is still refused until it shrinks.
- In the gateway a refusal costs as much as a commit, and 5,000 connections that retried at once committed 24 to 91 a second. They now queue: 60,100/s, against 54,200 with 500
  (`go test ./internal/gateway -run XXX -bench Connections -benchtime 4x`). With `--memory 256MiB` they still commit a seventh, because their buffers keep the collector running.
  One later run on four busy cores committed 40 a second, against 10,903 with 500 connections and 9,531 with 2 GiB. `TestHTTPConnectionsStayWithinAShareOfMemory` counts those buffers, and is expected to fail.

## Constants

Admission had 36 in the deleted code (client 25, shedding 9, queue weights 2), and has 23 (client 7, limiter 12, gate 4). The three throttles had 9. Background work, which covers
far more, has 27, nine of them the cost model. The retry schedules, the fixed budgets and the leaders' work budget are unchanged, so the goal of half is missed.
