# Leaders in a preferred zone

**Problem.** With zones 30 to 70 ms apart, leaders, coordinators and session servers were spread over all of them, so a commit crossed zones several times. And a server alone in its zone took its distance for slowness.

| question | decision | alternative, and why not |
|---|---|---|
| Who chooses the zone? | The operator, with an ordered list in the layout | Following each shard's clients would move leaders with the load, and a commit on two shards would still cross zones. |
| How do leaders get there? | The list orders each replica set, so the existing return of leadership moves them | No data has to move, since every zone has replicas. |
| Which server does a client use? | One in the first working zone | The nearest by measurement helps only if it is also near the leaders. |
| What counts as slow between zones? | The excess over the lowest round trip so far | A configured distance is one more setting that can be wrong. |

The coordinator stays in the leaders' zone, and a leader sends entries to its nearest followers first.

**Result.** In the simulator, with round trips of 30, 50 and 70 ms, a commit in the preferred zone has a p50 of 33 to 35 ms and a settled p99 of 35 to 37. Losing that zone fails no transaction.
Real processes were tested without delays, and no real wide-area network was used.

**The question for separate machines.** Do real processes reach one quorum round trip plus 10 ms, and is a distant server taken for slow? The injected delay of one machine is the same for every pair of servers, so it cannot model zones.

**The answer** (c6b9db26). Six virtual machines of 3 cores, two in each zone, with added round trips of 30, 50 and 70 ms. A driver in the first zone ran `bench regional --rate 500 --clients 8` on the small fleet, for 10 s each time.
Three rounds alternated both settings, but only the output of the last three runs was kept.

| preferred zones | p50 ms | p99 ms | misses |
|---|--:|--:|--:|
| none | 93.7 | 330 | 0 |
| the driver's, and then the one 30 ms away | 35.3; 35.6 | 49.7; 49.7 | 0 |

So the median is one quorum round trip plus 6 ms. The invariants held, and all six servers were ready at the end. The loss of a zone was not tried on these machines.
