# Each reset of a link queued the waiting lock requests again

- **Found by** the simulator: seed 128939 at dfa3fdb had not ended after 20 minutes of CPU time.
- **Symptom.** A leader spent all its time on checking advisory locks against each other. In 90 ms, one request had reached it 267 times.
- **Cause.** A front end sends its unanswered requests again after each reset of a link, and the leader queued each copy as a lock of its own. Each change of the table wakes the locks that read
  its keys, and each of those checks all others. The seed's fault lost every batch with one attempt's decision, so the link was reset once per round trip. Real links are reset far less often, and this was not seen on real servers.
- **Wrong guess.** That the leader's loop over woken requests never ended. Its memory did not grow.
- **Fix.** The leader ignores a copy while the first is queued. With that, the seed runs in 2 s.
- **Test.** `TestCopiesOfAWaitingLockRequestAreQueuedOnce`.
