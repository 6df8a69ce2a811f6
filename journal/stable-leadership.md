# Elections without a fault

**Problem.** At the peak on 120 machines, b69ded6 had 18 to 193 elections in 8 s without a fault, and servers called themselves slow.

## A longer least timeout

A first stall of 58 ms can cause an election, because the [detector](failure-detector.md) allows 40 ms until it has seen a stall. The slowest request, in ms, of the simulator's outages in which two servers are paused or cut off:

| least timeout | seeds | slowest request of a seed | 500 seeds of first stalls |
|--:|--:|--:|---|
| 40 ms | 14 | 111 to 178 | an election |
| 60 ms | 14 | 115 to 181, and once 319 | none |
| 120 ms | 6 | 225 to 261 | not run |

The tests allow 200 ms, so 40 stayed at first. A busy cluster has 120 ms anyway, from its first stall of 20 ms.

The guess that the outlier had waited for the client's own timeout was wrong. A later one of 418 ms was traced: a client that leaves an isolated server tries five others, and then backs off. Its five were the other isolated
server and four addresses without a process. Such addresses no longer count, and the least timeout is now 60 ms.

## One machine does not show it

20 servers with a round trip of 2 ms ran 3,000 reassignments a second for 40 s, on 20 cores with a load average of 89 from other work. There was no suspicion and no election. One server was slow for 0.4 s,
with a round trip of 11 ms and a tick lag of 17. The log now has those parts of the score.

## The question for separate machines

Which part of the score makes a server slow at the peak, and is it the server's own load? Do the first minute, skewed depots and 30,000 writers still miss on the rewritten commit path?
Both need 120 servers with their own cores and a real network: on one machine, 20 servers saturate it at a fifth of the peak.

## The answer

One run of 39c44fda on 120 virtual machines of 3 cores, with 32 drivers of 4 cores, the large fleet, Zipf's skew, 6,000 views a second and 30,000 watchers. The idle round trip was 2 ms. A tenth of the
machines lost 22 to 47% of their CPU time to their hosts, and the tunnels used twice the servers' own CPU. The final check of all objects held.

| 40,000 a second | p50 ms | p99 ms | misses | hot misses | frames per commit | elections |
|---|--:|--:|--:|--:|--:|--:|
| plain code, the first 50 s after the load | 30 | 1,450 | 0.47% | 9.3% | 20.5 | 328 |
| `Call` from 30,000 dispatchers, 30 s | 162 | 1,425 | 0.66% | 8.2% | 27.5 | 91 |
| plain code, 50 s in which two servers are paused, and two others killed | 23 | 541 | 0.03% | 0.6% | 21.0 | 175 |

b69ded6 missed 18% in its first minute and 15% with dispatchers, on other machines. The run with faults was the best of the three, so the hosts' noise outweighs two failures.

- **The slow servers were really slow.** Their score was mostly the round trip to their nearest peer, 25 to 65 ms, and seven machines had most of the reports without a fault. Each was slow again seconds after it had
  taken its shards back. So the detector is right, and the return is too eager: it waits 3 s at first, and only 1 s after a stall that the peers took for a failure.
- **Nearly all misses of plain code are on hot depots,** as refusals. With 64 writers and a round trip R, the hottest depot delays each by 64 (R - 2.25 ms), and R was several times its idle value.
- **Packets are the cause of that.** 15.6 of the 20.5 frames are between servers, of which replication needs about 5.5. By arithmetic, the leaders' periodic pushes of times to 119 session servers are about 5 more, and pings 1 to 5.
  [A count](frames-of-watches.md) confirmed the first.
- **The dispatchers' run had a wrong workload, as b69ded6's had.** Every driver watched the same first 937 depots, so those got the whole peak, with 32 watchers each. The parts now watch different depots, and share only the hot ones.

## Probation, and bursts of noise

A leader returns shards to a server 1 s after its first failure, 30 s after its second, and then twice as late each time, up to 4 minutes. A server on probation still replaces a failed leader, so no failover waits for it.
In the simulator, a server that stalls repeatedly caused 23 elections for its 7 shards instead of 112. On 120 machines, runs without a fault had 51 to 81 instead of 328, on other hosts, and all followed reports of slowness.

By the servers' logs, about 70% of those episodes were shorter than 450 ms. So an outlier is now slow only after that time, or after 200 ms if its score is 200 ms or more. One second was tried, and failed the tests that
allow a really slow leader 500 ms. Silent servers are replaced as soon as before.

## What the hosts do

One run of 7ac62f6b recorded each machine's CPU times and stalls. It had 139 to 200 elections per 30 s, and 114 to 188 of them were handovers.

- **The hosts hardly stall.** In 30 s, 120 machines had three to six stalls of over 50 ms, and the longest took 129 ms. But a tenth lost 40 to 60% of their CPU time throughout.
- **Those servers are really slow.** The commits that they coordinated took a mean of 35 to 170 ms, against 7 to 14 on the best machines. Nearly all reports of slowness came from servers that lost over 30%.
- **Half of the elections are their returns.** Without shards, such a server scores just below the limit. Its probation ends, it gets them back, and it is slow again.

So a probation now lasts while the server's mean score exceeds twice its peers' median by a quarter of the margin of slowness, and for 30 s more. In the simulator, a server that is slow only while it leads causes 8 elections for its
7 shards in a minute (`TestServerThatStaysSlowerThanItsPeersGetsNoShardBack`). The rule is in the leaders, and not in the server's own degraded state, because that state also stops the balancing of load.

## What remains

[Shorter stalls, and a server's own backlog](starvation-by-the-host.md), were handled later.

One run of fddb71b4, on hosts that lost somewhat less time, had 54 elections in 30 s of plain code, and 36 in 25 s of calls. The goal of none is missed.

| cause | elections | what the logs show |
|---|--:|---|
| A slow server hands over | 30 | Its round trip and tick lag added up to about 25 to 50 ms for 450 ms. The tests require a handover within 500 ms at 40 ms. |
| Its shards return | 43 | The contention moves between hosts, so the probation ends rightly. |
| A silent server is replaced | 17 | Event loops stalled for 100 to 464 ms, usually with a third as much CPU time or less in the whole process. Nothing tells that from a pause, whose slowest request may take 300 ms. |

Fewer elections on such hosts thus need a longer outage per real fault. What can fall is their cost. One server's stalls of 700 ms in all were followed by 804 link resets, each of which ends the watches' streams.
By inference from the logs, the others' path trials had overtaken the batches that waited in its connections. The simulator reproduces that, with 20 to 23 resets among 12 servers. A server now ignores trials for 250 ms after
its own stall, and has none (`TestStallsOfAServerResetNoLink`, four seeds).
