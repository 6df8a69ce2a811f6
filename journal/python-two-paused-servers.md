# A Python update failed with two of five servers paused

## How it showed

In a model-run test, a client spent 3 s on one paused server and 7 s on the next, and so never tried a healthy one.

## Cause and fix

Each timeout doubled the next, and reads and commits had a loop each. They now share one. It doubles after a server's own answer, or once every server has been silent. A commit starts with 2 s, like a read, instead of 4 s.
So one that needs longer is repeated under its idempotency key.

## Cost

The median with the client of 65449ab and with the current one, which has all later fixes, against the same three servers with TLS. Three alternating runs, on three cores of a shared machine. The differences are within the noise.

| | 65449ab | current |
|---|---|---|
| view with one `get`, 10 bytes | 1.02, 0.65, 0.66 ms | 0.59, 0.90, 0.69 ms |
| the same, 500 kB | 3.0, 3.0, 3.3 ms | 2.9, 3.2, 3.3 ms |
| update with a `get` and a `put`, 10 bytes | 4.0, 2.5, 2.9 ms | 2.3, 2.4, 2.7 ms |
| the same, 500 kB | 25.0, 16.9, 14.3 ms | 19.5, 15.7, 16.4 ms |

## Test

`test_silent_servers_do_not_lengthen_the_timeout`. Each silent server still takes 3 s, so two use up a `timeout` under 6 s:
`test_short_timeout_reaches_the_server_after_two_silent_ones` is expected to fail.

Two fixes were considered, and not built. A third of `timeout` for each server would abandon a healthy request that needs half of it. A health check beside the request has the same flaw on a link
with a long round trip. An exact fix keeps the first request open while it sends the next, which needs concurrent requests in a synchronous client.
