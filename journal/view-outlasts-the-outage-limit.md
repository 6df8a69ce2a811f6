# A view fails as unavailable long after the outage limit (open)

A model-run test found it.

## How it shows

Two of five servers are killed and restarted, and the others are overloaded. Views without a deadline fail with `ErrUnavailable` after 18 to 39 s, instead of 4 s.

## Cause

`isOutage` ignores `CODE_RETRY`, which is the code of a request that `route.Table.Park` refuses. `recordResult` then even ends the outage, so the next request has no limit.
A trace also showed one request that waited for 13 to 22 s. Where in the server it waits is not known.

## Next idea

Give that refusal a code or a flag that clients count as an outage, and do not end an outage on it.

## Test

`TestRefusalsToWaitForALeaderCountAsAnOutage` in package `txn`, which is expected to fail. It passes with `CODE_NOT_LEADER`. It does not cover the long wait in the server.
