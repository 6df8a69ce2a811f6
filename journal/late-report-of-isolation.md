# A server that cannot send reports its isolation late (open)

- **Found by** a model-run test: two seeds of `TestSeeds`.
- **Symptom.** A server without replicas still received, but its messages were dropped. It advised its clients to move after about 1.6 s, where the simulator allows 1.5 s.
- **Cause.** Any batch from a peer answers a ping, whether it echoes that ping or not. So while a peer sends at least once per timeout, the server depends on that peer's report.
  The peer does not monitor a server without replicas. It pings after five unanswered batches, or when its gossip reaches that server, and then waits for its own timeout.
  Earlier delays had raised the timeouts to 500 ms. In the second seed the batches were path trials for another isolated server, and they also revived links that had already timed out.
- **Test.** `TestServerThatCannotSendReportsItsIsolationInTime` is expected to fail. With an invalidation every 400 ms, the latest of four reports came after 2.4 to 3.4 s in each of 40 seeds,
  and after 0.58 s without invalidations. Its result is the same at add44365.

The test used to replay a seed and search its variants. After a change of the schedule, that took 770 s and ended at a seed that the test did not recognize.

## Rejected without a measurement

| option | reason |
|---|---|
| Only an echo answers a ping | A peer that is receiving a large frame, or has a backlog, also sends batches without the echo. A busy cluster would report isolation. |
| A link that returns counts only after a round trip | It covers the revived links, but not a link that never times out. |
| A peer expects a reply after one batch | It adds a ping and an echo to the sparse links, which are most links of a large cluster. |
