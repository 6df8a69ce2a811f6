# A view failed as unavailable long after the outage limit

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

## Open

- **Slots expire after 1 s also while the servers are saturated.** With responses of 5 s, a client runs several times its limit, and the excess waits in the servers. A longer lease would let the requests for a lost shard, and slow functions, hold
  the slots of healthy ones; it was not tried. `TestClientKeepsTheLimitOfASaturatedServerWithSlowResponses` is expected to fail.
- So the case still fails on a busy machine. With a load average of about 150 on 32 cores, its slowest failures took 8.0, 10.1, 9.4, 8.6 and 6.2 s, where it allows 8.
  With one of about 55, they took 0.8, 8.2, 7.1 and 7.9 s. Typically one read was served after 5 s, and an outage of 4 s followed.
- A request that is lost with its connection counts as an outage for its whole duration, also if it was only queued.
- Scans, queries and commits neither report nor limit their waits for leaders in this way.

## Tests

`TestRefusalsToWaitForALeaderCountAsAnOutage`, `TestWaitForALeaderCountsAlthoughItsRequestSucceeds` and `TestSilenceStartsTheWholeBacklogOnlyWithoutARecentSaturation` in package `txn`,
`TestShortDownloadDoesNotExcuseTheWaitBeforeIt`, and `leader_waits_test.go` in package `frontend`. TypeScript has `outage.test.ts`, "refusals to wait for a leader count as an outage" and
"silence after a saturation does not start the whole backlog".
