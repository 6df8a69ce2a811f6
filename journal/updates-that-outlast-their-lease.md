# An update that outlasted its lease stalled the other writers, and never committed

- **Found by** an independent test of the core, on real servers.
- **Symptom.** An update with a function of 4.5 s, on an object that got 20 fast updates a second, ran until its timeout. The fast updates had a p99 of 4 s. In 141b739 it starved too, but their p99 was 0.2 s.
- **Cause.** A lease lasts at most 4 s, and reads renew it for at most 12 s in all. Each run held the lock until it expired, and then conflicted with the writers that had waited.
- **Fix.** The client releases the lock before a run if its last run went longer than the lease without a request, or took over three leases. The run goes on as after an expiry.
  The TypeScript client lacked this at first, as an independent test showed.
  It considers its last two runs: with one, another independent test starved a function whose runs alternate between 4.5 s and 0.3 s. A fast run after two slow ones still has no lock.
- **Rejected.** A refusal by the server knows only the total run time, so it would starve a function that renews its lease by reading. A longer lease only moves the limit, and lengthens the stall that a stopped client causes.
- **Open.** The long update still starves on a busy object.
- **Cost.** A function that was that slow only once has one more run without a lock.
- **Tests.** `TestUpdateThatOutlastsItsLeaseDoesNotStallOthers`, whose subtests `commits` are expected to fail, and `TestUpdateThatRenewsItsLeaseCommits`. In TypeScript, "the lock of a slow update".
