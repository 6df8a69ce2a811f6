# A large view on starved cores failed as unavailable

- **Found** once by the client's test of the size limits, and then reproduced on real processes: five servers of 128 MiB and 20 or 32 busy threads on four cores.
- **Symptom.** A view of 100,000 objects failed after 10 to 20 s, because it had "waited 4s for servers or leaders". Every server was running.
- **Cause.** Starved servers miss their pings, so the client changes its server several times during the view's 25 reads. Each repeated read then counted as an outage for its whole duration, of up to a second, although it was served.
  In a trace, that was about half of the 4 s.
- **Fix.** In both clients, a read or validation of 500 items or more counts only if it fails, and is not abandoned at the limit.
- **Cost.** A transaction with such requests can wait longer for leaders: up to 2 s in each.
- **Limit.** The time of the requests that are lost with their connection still adds up to 4 s, as promised. With 20 busy threads and a compiler beside them, 4 of 12 views failed with the fix, and 6 of 12 without it, which is too few to show a gain.
  With 32 and a compiler, all nine failed with the fix.
- **Tests.** `TestServiceTimeOfLargeReadsIsNoOutage`, `TestLargeReadsThatKeepFailingEndTheTransaction`, and "the service time of a large read is no outage" in TypeScript.
