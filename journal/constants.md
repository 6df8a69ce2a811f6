# Counting and removing tuning constants

**Problem.** A review of 141b739 counted 245 named numeric constants in six groups of mechanisms. The goal was half as many.

## Method

A `go/ast` pass lists every numeric `const` outside tests and generated code, in functions too. It omits enumerations, field numbers, tags, flags,
bit widths and per-entry overheads. Size limits count, and so do constants that are derived from others. Inline literals and the backoff schedules do not.
Files are assigned to groups as in the review's tables; a file that serves two is split by name. The review did not list its names, so the second
column applies this pass to 141b739.

| group | review | 141b739 | now | files now, in `internal/` |
|---|--:|--:|--:|---|
| Admission | 50 | 49 | 35 | `txn/admission*`, the retry budget, `scheduler/{gate,limiter}`, `workcost/limits`, `participant/work_budget`, the queue limits |
| Contention | 21 | 23 | 57 | `advisory`, `locktable`, `dependencies`, `frontend/lock*`, `txn/{lock*,direct}` |
| Commit and read path | 43 | 38 | 25 | `coordinator`, `participant/{leader,decide,uncontended}`, `frontend/{calls,forwards}`, `connpool/{rout*,direct*}`, `txn/{commit,read,cache_admission}`, `vclock`, `paxos/confirmation` |
| Pacing and batching | 27 | 32 | 25 | `server/{pacer,handoff,runtime}`, `connpool/batch`, the deferrals of `link`, `paxos` and `frontend/invalidations`, `node/idle` |
| Failure detection | 65 | 60 | 34 | `accrual`, `health`, `link`, `route`, `paxos/{election,timeouts,handover}`, `connpool/{detector,search,home}`, `transport/race`, `txn/{outage,unavailable}` |
| CPU and memory | 39 | 38 | 32 | lanes, prefetching, huge pages, arenas, caches and hash tables |
| Shared | | | 6 | `base/timeouts` |
| **total** | **245** | **240** | **214** | |

**The goal is missed.** Contention has more than doubled. Mechanisms that 141b739 lacked come on top: background work has 32, refreshed views 19, and placement,
location hints and referents 62. Indexes, the change feed and live queries were not counted.

## Replacements

| principle | replaces | cost |
|---|---|---|
| Servers grant the limit ([scheduler](scheduler.md)) | the client's congestion estimate and the server's shedding | see there |
| The same | the client's fixed limit for servers that grant none | Against such a server, the limit grows by half per 100 ms of queueing instead of doubling per 25 ms. Not measured. |
| One accrual detector ([failure detector](failure-detector.md)), now in the Go client too | the client's ticks, pings and budgets, and the simulator's copy | A server that no other reports is left after about 0.3 s. TypeScript keeps its own detector. |
| One scale of timeouts, `base/timeouts` | 31 constants in 9 packages, by 6 | 26 keep their value, so this removes duplicates and no mechanism. Changed, beside the disk term below: the longest delay before a redial from 200 to 250 ms, the pause of routing from 3 to 2 s, the least wait that counts as an outage from 100 to 250 ms, and the least interval of route corrections from 100 to 50 ms. No scenario's limit noticed. |
| One cost model | three per-item coefficients of an attempt's allowance, and the threshold and limit of its disk term | Per written object the allowance is 80 us instead of 20, and per shard 160 instead of 200. A slow disk extends it by up to 5 s instead of 3. |
| Fewer backoff schedules | seven, by five | `Resolve` repeats after 8 to 250 ms instead of 4 to 500. |

## Not replaced

- The client's timeout for an unreported server was rounded from 240 to 250 ms. That moved its detection by one tick, past a test's 320 ms, so it keeps its own constant.
- Timeouts as multiples of a link's retransmission timeout, as the review proposed. Elections have them. An outage's 2 s is a promise to applications, and should not vary.
- The limiter's and the gate's 11 constants. Each removal needs overload runs on a quiet machine, and the goodput is only just above its target.
