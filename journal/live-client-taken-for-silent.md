# A running client was taken for silent, and got five grants a second

- **Found by** an independent test of the core, on real servers.
- **Symptom.** In 10 of 445 rounds, a new client's burst of 60 to 110 updates of 8 ms on one object was slow: 5.7 to 8.5 s instead of 1 s. With a timeout of 3 s, 26 to 39 of 60 failed on an idle cluster.
- **Cause.** The Go client used up its four redirects before its connection to the leader was open, so its lock requests queued at the session server.
  Its commits then went to the leader. The session server saw no request after a grant, and `isClientSilent` delayed each further batch by 200 ms.
- **Fix.** For each grant of a request without `FollowsRedirect`, the client posts a release without shards on the connection that brought it. That ends no lock, and counts as activity.
  The TypeScript client keeps the granting connection with its lock, and is unchanged.
- **Failed attempt.** The release first went to the session server only, and 1 of 300 rounds on real servers still failed. That round was not traced.
  But requests can also stay queued at a former leader, where the simulator shows the same delay.
- **Also checked.** Functions of 30 ms have a queue each. Their bursts took little more than the sum of their run times, even without the fix.
- **Cost.** One small message per grant, only during the 10 s in which a client follows no redirects. If such a client stops just after a grant, it can waste one more lease.
  None in format or protocol. A server of the previous release does not count a release as activity, so it still has the delay.
- **Tests.** `TestLateDirectConnectionDelaysNoLocks`. Without the fix, bursts of 45 to 67 updates of 8 ms took 6.9 to 10.7 s.
  `TestLeaderChangeWithoutRedirectsDelaysNoLocks`: 9 to 21 s with the failed attempt, and now 2 s.
