# An overloaded hot object stopped committing

- **Found by** an independent test of the core, on real servers.
- **Symptom.** 150 updates a second of one object, with a function of 10 ms and a timeout of 1 s, committed nothing. Nearly all waited for their whole timeout. 141b739 committed 87 a second.
- **Cause.** [An earlier fix](stalls-of-computing-updates.md) limited a batch to 10 ms of run time, so it had one or two members. The front end measured the time per member only in batches of
  eight or more, and otherwise assumed 64 members per grant. It admitted everything, and each grant went to a request with less time left than its function needed.
- **Fix.** It also measures a smaller batch that has left requests in the queue, and estimates the next batch from its real size. The case then commits 89 a second, and refuses the rest after 13 ms (median, one run).
- **First form of the fix.** Only full or large batches were measured, so after a burst of slow functions the estimate never fell. An independent test then had fast updates of 64 clients refused for good.
  All small batches now count from then on (`TestFastUpdatesAreNotRefusedAfterSlowOnesHaveEnded`).
- **Why the tests missed it.** Their overloads had functions that take no time, and their slow functions ran in closed loops.
- **Cost.** None measured.
- **Test.** `TestOverloadedHotObjectKeepsCommittingFunctionsOfAnyRunTime`. Without the fix, committed functions of 6 ms use 22% of the time, and with it 96%.
