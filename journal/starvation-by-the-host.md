# Servers whose hosts take half of their CPU

**Problem.** A model-run test on 120 machines took half of each core from every tenth server, in stalls of 2 to 20 ms. Their commits took 30 ms against 9, so they set the p99, but the
[health score](failure-detector.md#the-health-score) ignores delays below 20 ms, and only 2 servers were degraded. Conversely, that score counted a server's own long iterations: in another run, 587 of 640 elections in 30 s were
handovers by servers that found themselves slow, and each handover added work.

## Telling work from stolen time

Between two ticks, the event loop is ready to run while it is awake, and while a sleep exceeds its timeout. The process's CPU time explains that first as the loop's own. The rest of it can have displaced the loop only on all
cores at once. What remains is stolen. Only the part of a tick's lateness that stolen time covers now counts as lag, and the round trip does not count while the loop computes for three quarters of the time.

| rejected without a trial | why |
|---|---|
| The kernel's count of stolen time | It misses a competing process, a quota and a stopped process. |
| A thread that only sleeps | It waits for the Go scheduler, and so measures the process's own load. |
| The stolen fraction instead of the delay | A nearly idle loop oversleeps for longer than it works. |

## The rule

The stolen delay is the mean of that lateness over 4 s. A server is starved, and so degraded, from twice its peers' median plus 1 ms. It also advises its sessions away, 100 a second and the busiest first, which unlike
a report of ill health lets their requests finish.

| fault, on real processes | stolen delay, ms | peers |
|---|--:|--:|
| Stopped for 15 ms of every 30 | 3.2 to 3.8 | 0.08 |
| 10 ms of every 20 | 3.9 | 0.09 |
| 5 ms of every 10; not starved | 0.7 | 0.15 |
| Each of three cores taken separately, for 2 to 20 ms | 2.6 | 0.12 |

The first margin, 1.5 ms, was too near the last row.

| p99 in ms | without the fault | before | now |
|---|--:|--:|--:|
| Simulator, 2 of 20 servers | | 29.8 | 14.1 |
| Simulator, updates of two shards | 12.3 | | 12.3 |
| Simulator, a hot depot whose first two replicas stall | 21.2 | | 20.3 |
| 1 of 10 processes with its cores taken, 2,000 updates of two shards a second; three alternating runs | 16 to 20 | 47, 48, 46 | 38, 34, 33 |
| 2 of 20 processes stopped for 10 ms of every 20; one run | 21 | | 19 |

The remainder in the fourth row was not traced. All processes shared one disk and the kernel threads of the taken cores.

Five saturated servers on eight cores committed 10,200, 11,400, 10,800, 12,000, 11,700 and 11,100 a second before, and 11,500, 9,900, 8,400, 12,000, 11,400 and 11,200 afterwards. The run of 8,400 had a stall of 147 ms, whose cause
is unknown. A ping has four more bytes, and each sleep one more reading of the clock.

## Returns

**Wrong guess:** that the stolen delay does not depend on load. On 120 machines, half of which lost 10 to 60% to their hosts, all 12 slowed servers were relieved, but there were 330 to 540 elections per 15 s. In two of those runs, 57 and 60% of the
handovers were not urgent. A host steals less from an idle machine, its contention changes within seconds, and the first probation lasted 1 s.

So a starved server's probation now lasts until its delay has been below half of the limit for a minute. It follows and coordinates meanwhile, because keeping it degraded would leave more shards without a healthy quorum.
That exposed two faults of every long probation. The shard never counted as settled, so it sent each entry to all followers at once. And its leader waited for the first choice, and ignored a plan that named a better second one.
A server on a long probation is now skipped as a successor and in the primary quorum, unless no other can serve.

## What remains

- Other processes on the machine count as stolen time, even if the server's own traffic keeps them busy, as with tunnels. Blocking in the event loop counts too.
- Nothing checks that the healthy servers have room. The limit is relative, so at most about half are starved at once, but more can be on probation.
- A planned handover refuses nothing, but the shard serves nothing for 10 to 12 ms at a round trip of 2 ms: the leader finishes its entries, and the successor syncs its promise, runs phase 1 and chooses an entry. One round trip would need
  a phase 1 that overlaps the old ballot, which was not tried. Clients then use the former leader for up to a second, until they refresh their routes.
  `TestPlannedHandoverAddsAtMostTwoRoundTrips` is expected to fail.

## Tests

`TestServersThatLoseHalfOfTheirCPUHandTheirWorkOverOnce`, `TestBacklogOfAServerStartsNoHandover`, `TestServersWhoseStallsComeAndGoHandOverOnce` and `TestShardReturnsToItsSecondChoiceWhileTheFirstIsOnProbation` fail without
their changes. `TestNothingMovesIfAllServersLoseHalfOfTheirCPU`, `TestOwnWorkIsNeverStolenTime` and `TestPlannedHandoverRefusesNothingAndTakesFewRoundTrips` guard the limits.
