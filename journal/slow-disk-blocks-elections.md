# One slow disk that a quorum needs blocked elections

- **Found by** an independent test of the core.
- **Symptom.** One of five servers took 2 s for each sync. After two others were killed, 32 of 64 shards had no leader for the 40 s of the test; after a restart of all servers, 56. No data was lost.
- **Cause.** The election timeout allowed only for the candidate's own sync latency, and its backoff ends at 640 ms plus jitter. The candidate started a new pre-vote before the slow acceptor had synced its promise, and then dropped that promise.
- **Failed attempt.** The candidate measured a promise that came after the timeout, and kept its next phase 1 open for twice that latency, at most 10 s.
  After a restart of all servers, every shard then had a leader within 30 s. With two servers killed, 4 of 64 still had none after 40 s.
  In the simulator, elections after a restart took from 74 s to more than 120 s, and the next commit failed as unavailable, for a reason that was not found. The change was withdrawn.
- **Second failed attempt.** Pings carry each server's sync latency, so phase 1 got a timeout of twice that of the slowest acceptor that the quorum needs.
  The report was 1.9 s when the promise took 4.2, because it had to wait for an earlier sync.
- **Fix.** The candidate and the acceptors that have promised compare with the latest report whenever their timeout ends. That report includes a sync that is still running, so they
  wait for as long as it runs, and no longer than the quorum needs that server. A new leader likewise gives that follower more time before it probes again. Leadership does not return to a preferred
  server while its election would wait for a disk that takes 250 ms: in a trace, such a transfer cost 8 s just after the shard had recovered.
- **Test.** `TestElectionWaitsForTheSlowDiskThatItsQuorumNeeds`, 40 seeds of both outages.
- **Still open.** `TestElectionSucceedsWhenItsQuorumNeedsASlowDisk` has the simulator's small limits, so the slow server also needs a copy of each shard. Both traced failures elected a leader within 6 s, and then waited
  about 30 s for those copies. A receiver writes one batch at a time.
- **Considered, not built.** Keeping the entries that a needed voter lacks: when they are dropped, the other voters are alive and it is not needed yet. Keeping them for every voter would let one slow disk slow
  all writes. Keeping 256 KiB per shard: that is 256 MiB with the default shards, whatever `--memory` is.
