# A paused client blocked a hot object for one lease per queued update

- **Found by** an independent test of the core, on real servers.
- **Symptom.** A client with 100 queued updates of 50 ms got SIGSTOP. Another client committed 12 updates in the next 18 s instead of 70 a second, and got `ErrOverloaded`.
- **Cause.** The server detected a silent client per queue, and a function of over 20 ms has a queue of its own. So each request was granted, and held its whole lease.
- **Fix.** The session records whether a lease has passed without a request or a release. If so, a request that cannot share a lock gets a redirect to the same key when its turn comes.
  A running client repeats it with the same priority, without another run.
- **Rejected.** Holding such requests until the client sends something would starve a running client that has nothing else to send on that connection.
- **Cost.** After a lease has expired, a running client's next slow update can lose one turn. Shared queues are unchanged: a stopped client still gets one grant per 200 ms.
- **Test.** `TestPausedClientHoldsALockForOneLease`.
