# Cancelled updates still got their locks, and blocked a hot object

- **Found by** an independent test of the core, on real servers.
- **Symptom.** After a client had cancelled 100 queued updates, the object was blocked for 10 to 15 s on an idle cluster. Other updates got `ErrOverloaded`.
- **Cause.** The server does not learn of a cancellation, and both clients dropped the response to an abandoned lock request. So each grant lasted its whole lease.
  In a shared queue, the server then also took the client for stopped, and waited 200 ms per batch.
- **Fix.** The Go and TypeScript clients release such a grant, on the connection that brought it. The server counts a release as a sign that the client is running.
- **Cost.** None in format or protocol. A cancelled request still waits for its turn, and then holds the lock for one round trip. If it is the first of a batch, the other members ask again after one lease, as before.
- **Tests.** `TestCancelledUpdatesHoldNoLocks`. In TypeScript, "an update that is aborted while it waits for a lock releases the grant".
