# The first requests of an overload are refused only at their deadline

- **Found by** an independent test of the core, on real servers. It is a regression of [an earlier fix](stalled-first-batch.md).
- **Symptom.** One client offered 5,000 updates a second to a new object for 5 s, with a function of 15 ms and a timeout of 5 s. In four runs, 481 to 1,021 were refused after over 2.5 s, and 302 to 356 committed.
  Before that fix, none was refused so late, and 520 to 528 committed. On two cores, the earlier code had late refusals too, in one of two runs. No data is affected.
- **Cause.** `memberTime` is 0 for an object's first 8 members, so `admitLockRequest` admits about 800 requests, of which 300 can commit. The queue is not checked again once the estimate exists.
  The others wait until their deadline and count in `waitingCount`, so new requests that could have committed are refused.
- **Open.** No fix has been tried, because changes of admission have often caused regressions. One would refuse, at the first sample, the queued requests that the estimate would not have admitted.
  The earlier fix stays, because its bug refused updates without an overload.
- **Test.** `TestOverloadOfANewHotObjectIsRefusedEarly`, which is expected to fail. It has 323 to 487 late errors over 20 seeds, with a limit of 100.
