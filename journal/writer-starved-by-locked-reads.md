# A series of advisory locks with reads starves a writer

Found by reading, after the same fault had been fixed for the shared locks of views.

**How it shows.** In simulation a client requests a lock that only reads one key twice a second, with the oldest priority and the longest lease.
A writer of that key does not commit in 30 s. A write commits once the requests stop. The test builds these requests itself; the Go client was not seen to send such a series.

**Cause.** `advisory.blockedWriters` lets a writer pass later locks only through `Lock.Shared`. `Lock.Reads` refuses it in `isReadByOther`,
and the writer's own lock then waits behind each new reader, whose client chooses its priority.

**Fix.** A writer's lock and its `Prepare` ignore the reads of a lock that is requested over 8 s after the writer's transaction has started. The leader dates that request, so the reader cannot choose it.
This only removes waits, so it leaves the order of wait-die alone. A lower bound on priorities would not do: a lock with other parts goes ahead of the writer's whatever its priority.

**Cost.** A wide or slow update can lose a run to a writer that is over 8 s older than its lock.

**Test.** `TestSeriesOfLocksWithReadsDoesNotStarveAWriter`.
