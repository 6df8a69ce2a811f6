# A server that could not send reported its isolation late

- **Found by** a model-run test: two seeds of `TestSeeds`.
- **Symptom.** A server without replicas still received, but its messages were dropped. It advised its clients to move after about 1.6 s, where the simulator allows 1.5 s.
- **Cause.** Any batch from a peer answers a ping, whether it echoes that ping or not. So while a peer sends at least once per timeout, the server depends on that peer's report.
  The peer does not monitor a server without replicas. It pinged after five unanswered batches, or when its gossip reached that server, and then waited for its own timeout.
  Earlier delays had raised the timeouts to 500 ms. In the second seed the batches were path trials for another isolated server, and they also revived links that had already timed out.
- **Fix.** A server without replicas monitors the replicas of shard 0. Those now expect a reply from it after one batch, once it has been silent for 250 ms. It pings them more
  often than that, so this adds no message while the links work. And a link that has failed counts against isolation only once it has brought a new echo.
- **Test.** `TestServerThatCannotSendReportsItsIsolationInTime`.

| the latest of four reports, with an invalidation every 400 ms | after |
|---|--:|
| Before, in each of 40 seeds | 2.4 to 3.4 s |
| A reply is expected after one batch | 1.76 s |
| And a returned link needs an echo | 1.04 s |
| Without invalidations, before and now | 0.58 s |

**Wrong guess:** that the first rule would suffice. The first peer's report makes the other two ping the server, which revived their links for one more timeout each.

The test used to replay a seed and search its variants. After a change of the schedule, that took 770 s and ended at a seed that the test did not recognize.

## Rejected without a measurement

| option | reason |
|---|---|
| Only an echo answers a ping | A peer that is receiving a large frame, or has a backlog, also sends batches without the echo. A busy cluster would report isolation. |
| A link that returns counts only after a whole round trip | It would also exclude a peer that was only slow, whose first batch echoes an earlier ping. |
| Every server expects a reply after one batch | It adds a ping and an echo to the sparse links, which are most links of a large cluster. |
