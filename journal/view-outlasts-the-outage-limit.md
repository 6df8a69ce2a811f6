# A view failed as unavailable long after the outage limit

A model-run test found it.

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

## Tests

`TestRefusalsToWaitForALeaderCountAsAnOutage` in package `txn`, and TypeScript's "refusals to wait for a leader count as an outage".
