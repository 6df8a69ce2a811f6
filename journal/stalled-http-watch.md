# An HTTP watch on an isolated server looked current

An independent test of the connectors cut one of five servers off. Its `POST /v1/watch` stayed open and silent for 45 s, while the object changed elsewhere.

**Cause.** The gateway's watcher has only the local server, so it cannot fail over. It knew that it was not current, and the stream had no way to say so.

**Fix.** A stream ends with `unavailable` after 10 s of not being current, or after 30 s without progress before its first frame. A "stalled" message was rejected: existing readers would ignore it,
and only a new request lets a load balancer choose another server. The cost: an outage of a watched shard for over 10 s ends the stream, and the next one loads everything again.

**Test.** `TestWatchesEndOnAnIsolatedServer` and `TestStallTimeouts`.
