# Every target, met or missed

The figures are of 7f7a50ca unless stated. [Another file](earlier-figures.md#7f7a50ca) has their methods. **No target on throughput or on the peak is met as a whole.**

| | target | result | verdict |
|---|---|---|---|
| T1 | Plain code: 5 times PostgreSQL at no higher p99; 100 us of server CPU, 50 us of client CPU, 15 allocations | 2.1 times, at 1.07 times its p99; 515 and 182 us. Allocations were not measured. | missed by a factor of 2.4 |
| T2 | `Call`: 3 times a stored procedure at no higher p99 | 1.2 times, at 1.3 times its p99 | missed by a factor of 2.5 |
| T3 | One client's p50 and p99 below PostgreSQL's | 1.3 against 1.7 ms; 4.8 against 2.6 ms | p50 met, p99 missed |
| T4 | 100,000 txn/s without locality | 47,000 | missed by a factor of 2.1 |
| T5 | The peak, plain: no miss, a p99 within 1.5 times the floor, 8 frames | 0.34% missed; 1,188 ms, which is 9.7 times the floor; 16 frames | missed |
| T6 | The peak, `Call`: no miss, a p99 of 25 ms | 0.49% missed; 758 ms. One run on quieter hosts had no miss and 166 ms. | missed |
| T7 | The first minute after a load: no miss | 0.39% in the first 30 s (one run); 2.5% with 400 million objects | missed |
| T8 | Two servers fail: no error, at most 300 ms; no election without a fault | 0.62% missed in ten minutes, and a stall of 2.8 s; 91 to 165 elections in 30 s without a fault | missed |
| T9 | One depot: 20,000 with `Call`; plain code no worse than 4,050 | 21,300 in runs of 8 s; 2,811 in one run | `Call` met, plain code missed |
| T10 | Overload: a goodput of 85%, prompt refusals, no unknown outcome | 65% (23-80); a p99 of 0.4 s against a limit of 0.1; 45 unknown in one of three runs. With dying servers: only simulated. | missed |
| T11 | Indexes, a consumer and a backup: a lag under 2 s, 30% more CPU; 400,000 txn/s read | On 30 machines, with a standby too: up to 12 s, and 121% more (one run); 209,000 (cc40037) | missed |
| T12 | 400,000 txn/s on 120 machines, 85% of linear | 73,000, or 131,000 without hot depots, with many refusals (one run each); 20 machines reach 41,600 | missed by a factor of 3 or more |
| T13 | 1,000 servers within 1.5 times the cost of 120 | 1.07 times the messages and 1.41 times the bytes per commit (an earlier build) | met in the simulator only |
| T14 | 20 servers at 5,000 txn/s: 750 us and 10 KB | 1,190 us and 29 KB, on the small fleet | missed by factors of 1.6 and 2.9 |
| T15 | Three zones: one quorum round trip plus 10 ms | a p50 of 35 ms with a round trip of 30 (c6b9db26, two runs) | met |
| T16 | A standby under 2 s behind, that serves within 30 s | up to 8.3 s on 30 machines, and a median of 1.1 s on one; it served after at most 7.7 s | lag missed, promotion met |
| T17 | 20 machines: 100,000 with no miss at a p99 of 250 ms | 41,600 at 307 ms (1198c094) | missed by a factor of 2.4 |

What stands in the way is measured for [five servers](where-a-commit-spends-its-time.md), [calls](call-time.md), [the peak](where-the-time-goes.md#what-stands-in-the-way) and [higher rates](conflicts-as-congestion.md).

## Simulation

Seeds 1 to 102,400 of the mixed workload ran at 1198c094. None violated a safety check. Six failed a check of liveness:

- Three were a livelock of the index builder under a very small limit on requests. 6d40a3d9 fixes it, and the other seeds were not run again after that.
- Two had a slow reader of the feed, and one a late report of isolation. Both are [known issues](../README.md#known-issues).

24,000 other seeds had found a [cancelled transfer](cancelled-transfer.md) just before. The [check of the promises](promise-check.md) has the runs on real processes.
