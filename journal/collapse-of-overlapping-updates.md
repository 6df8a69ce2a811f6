# Overloaded updates of two hot objects lost most of their commit rate

- **Found by** an independent test of the core, on real servers.
- **Symptom.** 600 updates a second, each of two of 32 objects, with a function of 10 ms and a timeout of 1 s, committed 61 a second. Thousands ended with `DeadlineExceeded`. 141b739 committed 459.
- **Causes and fixes,** all in the front end:
  1. Admission assumed 64 members per grant, so queues grew until every request was nearly late. It now uses the measured batch size.
  2. A request could use up its time while it waited for its second key, and then waste the lock. The grant now checks the remaining time against the request's own run time.
  3. With a backlog, a lock skipped other servers' keys to save a round trip, so many locked runs conflicted. A long run now locks all its keys.
  4. A batch locked the second keys of all its members while they ran in turn, which serialized updates of different objects. A member with a long run and a further contended key now starts the next batch.
- **Failed attempts.** Fixes 1 and 2 alone gave 284 a second. Calling a run long only above two round trips left functions of 4 ms at 253 a second, because load lengthens the round trip.
  So any run of over 1 ms is long in a queue whose locks keep restarting because of other queues.
- **Cost.** One more round trip per grant for long runs, and smaller batches if they write several hot objects. With eight clients, many of the excess updates still fail at their deadline instead of at once.
- **Regression.** Fix 1 caused [false refusals](false-refusals-of-overlapping-updates.md).
- **Test.** `TestOverloadedUpdatesOfTwoObjectsKeepCommitting`. With functions of 4 ms and one client, 0.8 committed functions run at once without the fixes, and 9.1 with them.

Commits a second, from single runs of five servers and one client on six cores of a loaded machine:

| function | offered | 141b739 | before | after |
|---|--:|--:|--:|--:|
| 10 ms | 600 | 459 | 61 to 165 | 600 |
| 4 ms | 2,500 | 1,010 | 126 | 1,713 |
| 2 ms | 2,500 | 1,627 | not measured | 2,262 |
