# A view fails as unavailable long after the outage limit (partly open)

**Partly open.** A model-run test found it.

## How it showed

Two of five servers are killed and restarted, and the others are overloaded. Views without a deadline failed with `ErrUnavailable` after 18 to 39 s, instead of 4 s.

## Cause

`isOutage` ignored `CODE_RETRY`, which is the code of a request that `route.Table.Park` refuses. `recordResult` then even ended the outage, so the next request had no limit,
and one took 13 to 22 s in the overloaded servers. TypeScript's `recordResponse` had the same mistake.

## Options

| option | result |
|---|---|
| Answer `CODE_NOT_LEADER`, which old Go clients count too. | Rejected after reading: resolves, snapshots and the sequencer repeat only `CODE_RETRY`. |
| Set `unavailable_shard`. | Rejected after reading: a client then drops its hint for a call, and the sequencer detaches members. |
| Count every `CODE_RETRY`. | Rejected: the wait for a rebuilt index or for a lock is no outage. |
| A new field, `lacks_leader`, which older programs ignore. | Chosen. |

**Cost.** A transaction whose requests are refused like this for 4 s in all now fails, where it might have succeeded later.

## Further causes

The case still failed after 12 to 15 s. Its three remaining servers are paused for 40 ms of every 44. A client that logged each request and each grant showed five more causes.

| cause | evidence | fix |
|---|---|---|
| Only the latency of commits counted as congestion. A healthy session server that passed views on to starved leaders had no sign of overload. | It granted 400 to 750 transactions while the starved servers granted 4 to 19. Under the lowest grant this had no effect; under [the median](slow-server-limits-all-transactions.md) it has. | The reads and validations of views can raise the mean latency. They never lower that of commits. |
| Without a response, a client raised its limit by half every 100 ms, from 1 s after a saturation. | During a reconnection the limit rose from 4 to 5,166, and the whole backlog went to one starved server. Requests then took 10 to 19 s. | For 10 s after a saturation, silence raises the limit only to 64. |
| A download excused all the time before its end, and any batch that a pause split was one. | Waits of 2.3 and 3 s counted as nothing, and the next request had no limit. | Only the periods of downloads are excused. In Go, a single response of 1 MiB still excuses the time before it. |
| "The shard did not answer within 5s" ended the outage, and a request between two outages had no limit. | With 3.1 s used, two more requests took 5.1 and 4.1 s. | That failure has `lacks_leader`. A read or validation states the rest of the limit in `leader_timeout_ms`, and its server ends it 2 s later, which is the longest wait for a lock. |
| A wait for a leader was not counted if its request succeeded. | Successful reads had waited up to 1.8 s. | `leader_wait_ms` reports it. Like a pending commit, it leaves 1 s of the limit. |

**Wrong guess.** The rule that stalls are no congestion was suspected. But the starved servers did report saturation, with grants of 2 to 6.

**Rejected after reading.** A timeout in the client for requests between two outages: it would also end waits in a queue, which may be unlimited.

**Costs.** A transaction that has lost time to a failover fails sooner in a second one. For 10 s after a saturation, a client whose running transactions all get no response starts 64 a second.
Older programs ignore both fields.

In six alternating runs of `qgraph bench overload --groups` on four busy cores, the goodput was 64, 26, 60, 75, 59 and 25% before, and 60, 51, 53, 63, 64 and 38% after. The simulator's overloads gave identical numbers.

## Slots and spikes of the limit

The case still failed in about half of the runs on a busy machine. Typically one read was served after 5 s, and an outage of 4 s followed. Slots expired after 1 s, so a client ran several times its limit.
That was thought to be the last cause. But the log of requests also showed the median grant alternating between 2 and thousands. The limit doubled every 25 ms, while its effect showed after seconds, and each spike started the backlog.

| option | slowest failure on two cores, s; the case allows 8 |
|---|---|
| No change | 13.5, 19.6, 0.8, 11.1, 46.0, 12.4 |
| For 10 s after a saturation, a lease lasts four times the mean latency of served requests, up to 10 s. | 10.6, 14.9 |
| Also, the limit doubles at most once per mean latency. | 9.1, 7.4, 6.9 |
| Both, but only above a mean of 250 ms, so that ordinary overloads do not change. Chosen. | 4.3, 2.7, 3.5, 11.0, 4.3 |
| No expiry while the servers are saturated | Rejected by argument: a lost shard and slow functions would hold the slots. |

A lost shard serves no request, so it does not raise the mean. Only as many leases are extended as there are requests in progress, so slow functions lose theirs.
In the second row the mean covered 16 responses, and in the next two as many as were in progress. It now covers as many as there are slots, so that a lost shard's requests do not slow its fall.

On four cores, at a load average of 70 to 180 on 32, the slowest failures took 6.5, 4.7, 7.0 and 6.7 s with the first fix of the regressions below, and 10.3, 5.3, 8.8 and 4.2 s with the last.
So few runs cannot tell whether that difference is noise.

**Cost.** A latency that neither load nor distance explains still counts as saturation, and clients now obey that limit. In the model of package `txn`, with a timeout of 30 s, 50 bursts of 100 to 20,000 transactions were refused equally, except these:

| added latency, requests per transaction | burst | refused before | after |
|---|--:|--:|--:|
| 600 ms, 3 | 1,000; 4,000; 20,000 | 0; 2,944; 18,944 | 332; 3,273; 19,273 |
| 1.5 s, 1 | 4,000; 20,000 | 1,687; 17,687 | 0; 0 |
| 1.5 s, 3 | 4,000; 20,000 | 2,338; 18,338 | 2,934; 18,934 |

In alternating runs of `qgraph bench regional --fleet tiny` on four busy cores, the rate was 4,450, 2,968 and 2,915 a second before, and 3,272, 2,906 and 5,299 after. The noise hides any difference.

## Two regressions

A model-run test found both, in the fixes under "Further causes".

| how it showed | cause | fix |
|---|---|---|
| Idle servers 70 to 100 ms apart refused 40 to 85% of 1,000 views a second. | A view's latency was compared with 250 ms, whatever the distance. So was a commit's. | The target is at least four round trips to the farthest live replication peer. Load raises a round trip too, so a rise counts only while the demand is low. None is refused now. |
| For 10 s after a saturation, a quarter of 1,000 transactions with a function of 2 s missed their timeout of 6 s. | Silence raised the limit only to 64, although no request was unanswered. | That cap applies only while the requests, and the waits for a connection, are at least half of the slots. All 1,000 commit, with a median of 2.1 s. |

With one peer over 62 ms away, latency signals congestion later, also for requests that do not need that peer.
The first fix took the lowest round trip so far. After a change of routes, 82% of the views were then still refused; now none is.
With the smoothed round trip instead of a recent minimum, the case above failed in two of four runs. Starved peers might have seemed distant, but the minimum did no better.

## A stall after a saturation

A model-run test found this third regression. Workers saturate eight servers, all servers pause for 1.7 s, and three stay down. The client then refused up to a third of 1,100 updates on a healthy shard.

**Cause.** The cap on silence kept the backlog in the client during the stall. When the backlog reached the transactions for the lost shard, those took all slots, and kept them for their whole leases while the servers were idle.
**Wrong guess:** the stall raises the mean latency, and so extends the leases. A trace showed a mean of under 120 ms at that time.

| client | refused, on four busy cores | refused in the simulator, stalls of 0.7, 1.5 and 1.7 s |
|---|---|---|
| 68fca399 | 37, 29, 120, 36, 0, 134, 52 | |
| No change | 206, 168, 32, 381, 271, 30 | 63, 41, 86 |
| Silence starts as many as the servers had served in 250 ms. | 47, 456, 364, 388 | 63, 141, 140 |
| A: a slot expires once a later request has been served, and most slots have had no response for four mean latencies. | 356, 472, 92, 46 | 0, 45, 62 |
| B: the cap does not apply if the mean latency was under 50 ms, and the session server is still connected. | 61, 84, 0, 161 | |
| A and B | 130, 17, 51, 26 | two of three failed, with 90 and 140 |
| A with one mean latency, from 100 to 250 ms, and B. Chosen. | 23, 25, 0, 101, 30, 173 | 0, 0, 0 |

The first four runs of the last row, like the rows above it, lacked the minimum of 16 slots. What remains is about what 68fca399 refused.
With functions of 3 s instead of a lost shard, 426 were refused before and 35 after. A loss during the saturation, without a stall, did not change: 133 and 140.
TypeScript has the same rules. Its updates that failed or timed out were 0, 644, 826, 0 and 0 before, and 0, 231, 0, 144, 0, 0 and 0 after.

**Cost.** After a stall of fast servers the whole backlog starts again, as on 68fca399. A short stall lets a saturated client exceed its limit once, by the overtaken slots.
A needs 16 slots: without that minimum, the simulator's small clients had 147 late refusals instead of 94 at the start of an overload.
In alternating runs of `qgraph bench regional --fleet tiny`, the rate was 5,855, 5,928 and 5,431 a second before this fix and the next, and 5,962, 5,931 and 5,466 after.

## A round trip that rises under a steady load

The distance followed a longer round trip by an eighth per ping, and only at a low demand. But the longer route itself raises the demand within 100 ms.
A ping that an unsaturated server sent at a low demand has waited behind no load, so its round trip now counts at once. Later pings can only lower it. A saturated server's does not count, because queues outlast the demand.

In the simulator, five of six changes of routes refused 317 to 1,336 of 3,000 views, and now none does. Real servers refused 7,300, 0 and 0 of 18,000 before, and none in three runs after, of which two lacked the condition of no saturation.
**Cost.** If a peer stalls during such a ping, latency signals congestion later until the next ping, about 250 ms.

## No limit for every wait

The slowest failures of the first case were traced again. Each began with a read that a server's queue held for 5 to 5.7 s, without a failure or a wait for a leader. An outage of 4 to 5 s followed.

| option | result |
|---|---|
| Count the earlier slow requests once an outage begins. | Rejected from the traces: in two of three kinds of failure, the first failed request already ended after 9.7 s. |
| Count every request, and end it in the client at the limit. | Rejected: it ends views that succeed. In four runs of 90,000 views, 18 to 39,942 succeeded after running for over 4 s, while 0 to 2,267 failed after 8 s. |

With the two fixes above, the case failed in 3 of 8 runs, against 5 of 11 without them.

## Open

- The limit of 4 s excludes the waits in a server's queue, which admission bounds only by feedback. On overcommitted cores the case still fails in about half of the runs, after 8 to 11 s, and once after 21 s.
  A saturated server can grant thousands while its responses take seconds; why was not isolated. It does not see the time that requests spend in its sockets.
- A client learns the latency from responses, so slots still expire after 1 s until the first slow ones arrive. Those of [a server's window](slow-server-limits-all-transactions.md) always do.
  `TestClientKeepsTheLimitOfASaturatedServerThatSuddenlySlowsDown` is expected to fail.
- A round trip that rises while a server already has over 64 transactions counts as congestion until the grants have fallen. Until then it looks like a full link.
  `TestRoundTripThatRisesUnderLoadIsNoCongestion` is expected to fail. The change stays, because the old bug was worse: 82,658 of 90,000 views failed in one run on starved servers.
- A request that is lost with its connection counts as an outage for its whole duration, also if it was only queued.
- Scans, queries and commits neither report nor limit their waits for leaders in this way.

## Tests

`TestRefusalsToWaitForALeaderCountAsAnOutage`, `TestWaitForALeaderCountsAlthoughItsRequestSucceeds` and `TestSilenceStartsTheWholeBacklogOnlyWithoutARecentSaturation` in package `txn`,
`TestShortDownloadDoesNotExcuseTheWaitBeforeIt`, and `leader_waits_test.go` in package `frontend`. TypeScript has `outage.test.ts`, "refusals to wait for a leader count as an outage" and
"silence after a saturation does not start the whole backlog".
`admission_slot_test.go` and TypeScript's `admission.test.ts` cover the leases and the doubling. The regressions have `TestDistantServersRefuseNoSteadyLoadOfViews` in the simulator,
`TestRoundTripsBetweenDistantServersAreNoCongestion`, and the test of silence.
The stall has `TestStallAfterASaturationCausesNoRefusalOnAHealthyShard` in the simulator, and the rising round trip `TestOnlyAPingThatLeftBeforeTheLoadRaisesTheUnloadedRoundTrip` and three cases of the test of distant servers.
