# A Python worker lost its lease with two of five servers paused

## How it showed

A model-run test paused two servers that were adjacent in a worker's list. 5 of 20 batches went to a second worker while their handlers still ran.

## Cause

A renewal started 2.5 s after the last had ended, spent 3 s on each silent server, gave up, and waited 2.5 s again. That is 11 s, and the lease has 10.

## Options

| option | result |
|---|---|
| Only repeat a failed renewal at once | By calculation it reaches the third server after 8.5 s, which leaves little slack. |
| A longer lease | Not tried. It delays the batch of every worker that has died. |
| Repeat at once, with a timeout of 1 s | Chosen. By calculation it reaches the third server after 6 s. |

Renewals are timed from the start of the previous request, the receive included, so a delayed response also brings the next one forward. An acknowledgement has the same timeout, and is repeated for 10 s instead of 5.

Two more ways to wait too long for a silent server were found by reading, and affected every request:

- After a live server's own timeout, the next server got a doubled one, although it could be paused. With several URLs, a server must now answer `/healthz` before it gets a lengthened timeout. That costs such a retry one round trip.
- Each transient error moved on in the list, also back to the paused servers. Failover now skips a server for 10 s after its socket has timed out, unless all others have too.

A client whose own `timeout` is below 6 s can still spend it on two silent servers; its next operation starts after them. A first timeout in proportion to it was not chosen, because slow requests that now succeed would fail.

## Test

In `test_failover.py`: `test_lease_is_renewed_before_it_expires_despite_two_silent_servers` (11.0 s before the fix), `test_silent_server_gets_no_request_with_a_lengthened_timeout` and
`test_failover_skips_a_server_that_was_silent`. The case above now loses 0 of 20 batches.
