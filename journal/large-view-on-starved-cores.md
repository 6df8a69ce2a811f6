# A large view on starved cores fails as unavailable (open)

- **Found** once by the client's test of the size limits, and then reproduced on real processes: five servers of 128 MiB and 20 or 32 busy threads on four cores.
- **Symptom.** A view of 100,000 objects failed after 10 to 20 s, because it had "waited 4s for servers or leaders". Every server was running.
- **Cause.** Starved servers miss their pings, so the client changes its server several times during the view's 25 reads. Each repeated read then counted as an outage for its whole duration, of up to a second, although it was served.
  In a trace, that was about half of the 4 s.
- **Failed attempt (022d282).** A read or validation of 500 items or more counted only if it failed. The requests that were lost with their connection still added up to 4 s: with 20 busy threads and a compiler beside them,
  4 of 12 views failed with the change, and 6 of 12 without it. With 32, all nine failed with it. And a client cannot tell service time from a wait for a leader, so each such request could wait 2 s beyond the promised 4 s. It was undone.
- **Second failed attempt (173d2bc9).** The sum started again after each response to a read that needed further ones. That passed the test, but not the real case: with 22 busy threads on five cores,
  8 of 10 views failed with the change and 8 of 13 without it, in two alternating runs each. So the 4 s are lost within one request, probably the final validation, which the test does not model. It was undone.
- **Test.** `TestServiceTimeOfLargeReadsIsNoOutage`, expected to fail.
