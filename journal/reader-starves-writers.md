# One reader could block a key's writers for ever

A review of the first release noted that a reader can delay a key's writers.

**Cause.** A shared lock lasts up to 4 s, and a `Prepare` waits for 2 s. When it was refused it lost its turn, so the reader's next lock was granted. A client also chooses its lock's priority, and could pass a waiting writer.

**Fix.** A leader remembers when a shared lock first blocked a transaction. That transaction passes the shared locks that are requested over a second later, whose owners then find their reads stale. Such locks are advisory,
so this is safe. A reader can still delay each write by several seconds: that is what lets a slow view finish.

**Test.** `TestSeriesOfSharedLocksDoesNotStarveAWriter`.
