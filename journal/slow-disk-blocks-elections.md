# One slow disk that a quorum needs blocks elections (open)

- **Found by** an independent test of the core.
- **Symptom.** One of five servers took 2 s for each sync. After two others were killed, 32 of 64 shards had no leader for the 40 s of the test; after a restart of all servers, 56. No data was lost.
- **Cause.** The election timeout allows only for the candidate's own sync latency, and its backoff ends at 640 ms plus jitter. The candidate starts a new pre-vote before the slow acceptor has synced its promise, and then drops that promise.
- **Fix.** None yet.
- **Failed attempt.** The candidate measured a promise that came after the timeout, and kept its next phase 1 open for twice that latency, at most 10 s.
  After a restart of all servers, every shard then had a leader within 30 s. With two servers killed, 4 of 64 still had none after 40 s.
  In the simulator, elections after a restart took from 74 s to more than 120 s, and the next commit failed as unavailable, for a reason that was not found. The change was withdrawn.
  Each candidate of each shard has to measure the latency for itself, which may explain the slow recovery.
- **Not tried.** Pings carry the peer's sync latency. `getTimeout` could use that of the slowest member that the quorum needs.
- **Test.** `TestElectionSucceedsWhenItsQuorumNeedsASlowDisk`, expected to fail.
