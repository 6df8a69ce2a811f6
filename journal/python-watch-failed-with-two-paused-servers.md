# A Python watch ended with two of five servers paused

## How it showed

In a model-run test, 4 of 20 watches raised `unavailable` after 52 s, and had never tried a healthy server.

## Cause

A watch waited for the next server's header as long as for a heartbeat, 26 s, which used up its 10 s of retries.

## Fix

A server sends a stream's header before it does any work, so the header now has a read's timeout. A server can also stop just after the header, so silence restarts the retry period, until every server could have been tried.
A failed stream leaves its own server, and no longer whichever one the client uses by then.

In the case above no watch fails, and the slowest frame takes 28 s. Of those, 25 s detect the first silence, because heartbeats are 10 s apart.

## Test

The two `test_watch_*` in `test_failover.py`.
