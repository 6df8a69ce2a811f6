# A live query with a long interval was declared stalled

- **Found by** an independent test of the clients.
- **Symptom.** With an interval of 5 s or more and steady inserts, an HTTP watch ended with "unavailable", and clients changed their server again and again. A frame could also be a whole interval old.
- **Cause.** A held cut's age measures a stall, but only a due watcher advances a query, so the cut after each frame stayed held for the whole interval.
- **Fix.** While no watcher advances a query, its sources' frontier is the measure. A result that is over 1 s old waits up to 1 s for the next cut.
- **Test.** `TestLiveQueryWithALongIntervalStaysCurrent`.
