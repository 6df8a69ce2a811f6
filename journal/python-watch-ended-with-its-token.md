# A Python watch ended with its token

## How it showed

In a model-run test, a watch raised `permission_denied` when its first token expired, although the token function had a valid one.

## Cause and fix

A server ends a stream with that error, and the client took it as final. A stream that has delivered a frame is now opened again, with the current token. A denial before the first frame is raised.

## Test

`test_watch_continues_with_a_new_token`.
