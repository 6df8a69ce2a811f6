# Elections without a fault

**Problem.** At the peak on 120 machines, b69ded6 had 18 to 193 elections in 8 s without a fault, and servers called themselves slow.

## A longer least timeout

A first stall of 58 ms can cause an election, because the [detector](failure-detector.md) allows 40 ms until it has seen a stall. The slowest request, in ms, of the simulator's outages in which two servers are paused or cut off:

| least timeout | seeds | slowest request of a seed | 500 seeds of first stalls |
|--:|--:|--:|---|
| 40 ms | 14 | 111 to 178 | an election |
| 60 ms | 14 | 115 to 181, and once 319 | none |
| 120 ms | 6 | 225 to 261 | not run |

The tests allow 200 ms, so 40 stays. The 319 ms was not traced; it fits a client that waits for its own timeout of 240 ms. A busy cluster has 120 ms anyway, from its first stall of 20 ms.

## One machine does not show it

20 servers with a round trip of 2 ms ran 3,000 reassignments a second for 40 s, on 20 cores with a load average of 89 from other work. There was no suspicion and no election. One server was slow for 0.4 s,
with a round trip of 11 ms and a tick lag of 17. The log now has those parts of the score.

## The question for separate machines

Which part of the score makes a server slow at the peak, and is it the server's own load? Do the first minute, skewed depots and 30,000 writers still miss on the rewritten commit path?
Both need 120 servers with their own cores and a real network: on one machine, 20 servers saturate it at a fifth of the peak.
