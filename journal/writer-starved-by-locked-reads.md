# A series of advisory locks with reads starves a writer

**Open.** Found by reading, after the same fault had been fixed for the shared locks of views.

**How it shows.** In simulation a client requests a lock that only reads one key twice a second, with the oldest priority and the longest lease.
A writer of that key does not commit in 30 s. A write commits once the requests stop. The test builds these requests itself; the Go client was not seen to send such a series.

**Cause.** `advisory.blockedWriters` lets a writer pass later locks only through `Lock.Shared`. `Lock.Reads` refuses it in `isReadByOther`,
and the writer's own lock then waits behind each new reader, whose client chooses its priority.

**No fix was tried.** It changes the order of wait-die, which prevents deadlocks.

**Test.** `TestSeriesOfLocksWithReadsDoesNotStarveAWriter`, expected to fail.
