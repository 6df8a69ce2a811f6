# A paused client blocks a hot object for one lease per queued update

- **Found by** an independent test of the core, on real servers.
- **Symptom.** A client with 100 queued updates of 50 ms got SIGSTOP. Another client committed 12 updates in the next 18 s instead of 70 a second, and got `ErrOverloaded`.
- **Cause.** The server detected a silent client per queue, and a function of over 20 ms has a queue of its own. So each request was granted, and held its whole lease.
- **Undone.** After a lease without a request, the server answered that session's slow requests with a redirect, which only a running client follows. That ended the stall. But a test of the fix showed that
  a running client counted as silent if it committed through another connection, and that its repeated requests lost their priority: 1 to 4 of 30 updates were refused without any fault.
- **Rejected.** Holding such requests until the client sends something would starve a running client that has nothing else to send on that connection.
- **Test.** `TestPausedClientHoldsALockForOneLease` is expected to fail.

**Since then.** That test passes, and is no longer expected to fail.
