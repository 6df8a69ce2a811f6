# A live query sent no frame if each cut had a member that took over 4 s to load

- **Found by** a reading of [an earlier fix](live-query-with-slow-cuts.md).
- **Symptom.** With a new member in every cut, and 4.1 s for each page, the query sent no frame after its first in five minutes.
- **Cause.** A cut was given up after at most 4 s, because a later one may not need an unreachable member. That did not distinguish an unreachable member from one whose page is on its way.
- **Fix.** The time in which a cut waits for requested pages is added to that maximum, up to a minute. A member without a leader still gets 4 s.
- **Wrong guess.** The first test delayed the whole link. A stream ends after 3 s of silence, so it measured something else.
- **Limit.** A cut that takes over 2.5 s is still reported as a stall. An HTTP watch then ends with "unavailable", and a client tries another server, at intervals that grow to between 8 and 16 s.
  `TestLiveQueryThatKeepsSendingFramesIsNotUnavailable` is expected to fail. Omitting the report while a page loads was rejected: the report is also what makes `IsCurrent` false, and a page may never arrive.
  A fix needs a second kind of report, which both clients and the HTTP gateway treat as "not current" without leaving the server.
- **Tests.** `TestLiveQueryWhoseMembersLoadForOverFourSecondsSendsFrames`, `TestLiveQueryResumesSoonAfterItDropsAnUnreachableMember`.
