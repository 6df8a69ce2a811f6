# Conflicts as a sign of congestion

**Problem.** Twenty machines of 4 cores committed 38,000 to 51,000 reassignments a second with equally hot depots, while each server used under one core. A typical request of a closed loop of 8,192 spent 164 of its 196 ms
in its client's [admission](admission.md) queue. A server lowers the clients' limits when over 1.5% of its commits conflict and its event loop has a delay of 0.7 ms. Each server did so for a fifth of the time, and a client obeyed the lowest limit.

## Options

Closed loops of 8,192 on 20 machines, in runs of 8 to 10 s. A temporary build changed the rule while the servers ran. Stolen time moved one setting's result by a third, so compare only within a column.

| rule: target delay; conflicts at a delay | first cluster, txn/s | second cluster | 120 machines, 24,576 in flight | goodput at 4 times the capacity: median (range) |
|---|--:|--:|--:|--:|
| **8 ms; 1.5% at 0.7 ms (kept)** | 58,800; 42,200 | 37,600; 27,600 | 131,000 | 91% (33-135), 9 runs |
| the same, less 1.5 standard deviations of the count | | 43,600; 46,400 | | 34% (14-92), 10 runs |
| 8 ms; 3% at 1.5 ms, smoothed over four windows (b8063dd0) | | 41,800; 48,000 | 176,000 | 53% (19-110), 10 runs |
| 8 ms; 3% at 4 ms | 68,400 | | | |
| 8 ms; 15% at 8 ms | 89,000; 54,700 | | | |
| 20 ms; 15% at 20 ms | 80,400; 77,700 | | | |
| practically no limit | 83,100 | | | |

The last column is of `qgraph bench overload --groups --pin-servers 0-2 --server-cpus 1 --duration 4s` on nine machines of 8 cores, in rotating order.

**The strict rule stays.** A milder one gains a third or more on large clusters, but a small, overloaded cluster then often falls into a state with 1.6 to 2.4 runs per commit, and loses half of its goodput. The strict rule did that once in nine runs, and three times in twelve on the same kind of machines before.

**What stands in the way.** One signal serves two cases. On a slow network, conflicts come from long transactions while cores are idle. On saturated cores, they displace useful work. The loop's delay separates these badly, because stolen time and bursts of packets lengthen it too.
The next idea is to weigh conflicts by the loop's measured busy time. A client now obeys [the median grant, and a window per saturated server](slow-server-limits-all-transactions.md). Without any limit the rate was still under 90,000, with the tunnels at 1.3 cores per machine.

`TestConflictsDoNotLimitIdleServersOnSlowHosts` is expected to fail. Stalls of 3 ms leave idle servers 55 to 77% of their rate if commits conflict, and 95 to 99% otherwise (nine seeds). Without the rule on conflicts they keep 98%.

## One server's refusal stopped a whole client

In the runs with a milder rule, 785 refusals by servers came with 835,000 by clients. A single refusal capped the client's queue at no waiter for a second, whichever servers its other transactions needed.
Now that takes a majority of the recent responses. This was not timed by itself.

## A collapse that was the driver's

At 7f7a50ca, `bench overload` on five cores had a goodput of 16 to 28%, and refusals took 6 to 10 s. Undoing the rule above changed nothing. The driver had begun to name each refusal's rule with a regular expression, under the lock
of its recorder, and could not record 90,000 refusals a second. That now precedes the lock. In three alternating runs, the goodput was then 65, 80 and 23%, against 113, 62 and 69% for 65449abf. Three runs do not show whether the bad state has become more likely.

**The table above was measured with that driver,** in all its rows alike. Its overloads had a third as many arrivals, but the driver may have caused some collapses, so the milder rules deserve another comparison.
