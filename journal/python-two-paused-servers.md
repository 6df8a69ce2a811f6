# A Python update failed with two of five servers paused

## How it showed

In a model-run test, a client spent 3 s on one paused server and 7 s on the next, and so never tried a healthy one.

## Cause and fix

Each timeout doubled the next, and reads and commits had a loop each. They now share one. It doubles after a server's own answer, or once every server has been silent. A commit starts with 2 s, like a read, instead of 4 s.
So one that needs longer is repeated under its idempotency key.

## Test

`test_silent_servers_do_not_lengthen_the_timeout`.
