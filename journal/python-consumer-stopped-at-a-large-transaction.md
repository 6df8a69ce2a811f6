# A Python consumer stopped at one large transaction

**Found by** a model-run test of the documented limits.

**Showed as** no batch in 70 s, without an error, after a transaction of 15 objects with 200,000 references each and their previous values. Go took 0.9 s, and TypeScript 2 s.

**Cause.** A receive had 3 s. The transport repeats a request with a longer timeout, but the abandoned receive held the lease, so the repetition got an empty page.
That was an answer, and the next receive started at 3 s again.

**Fix.** The worker keeps the timeout across receives. It doubles after each receive that has timed out, up to a server's maximum of 60 s. A batch lowers it to twice its own duration, and at least 2 s.

| rejected without a trial | why |
|---|---|
| Always wait for long | A paused server would stop a worker for that long. |
| Wait while the server answers health checks | Behind a load balancer, another server answers them. |
| A receipt in the HTTP API, as in the native protocol | It is a new field, which older servers refuse or ignore. |

**Test.** `test_receive_keeps_its_longer_timeout_after_an_empty_page`.

**Cost.** Each timeout before the batch still costs one lease of 10 s, so that transaction arrives after 41 s, of which Python computes for 12. After a timeout, an idle worker needs longer to leave the next paused server, until its next batch.
