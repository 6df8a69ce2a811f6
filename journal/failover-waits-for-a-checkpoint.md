# A failover can wait for a checkpoint (open)

- **Found by** the simulator, with seed 7975 at 10907d9. It was not seen on real servers.
- **Symptom.** With one follower cut off and the leader paused, a shard had no serving leader for over 2 s. No data was affected.
- **Cause.** A follower outside the primary quorum gets its entries up to 150 ms late. Only the leader keeps them for it. The new leader had dropped them as a follower,
  so its quorum needed a copy of the whole shard. The seed's log limit is 256 bytes. A real server's followers keep at least 0.5% of `--memory`.
- **Failed attempt.** Followers kept the entries after `replicated_index`. Those of an idle shard never learn that it has advanced, so they did not release the memory.
- **Test.** `TestFailoverNeedsNoCheckpointForADeferredFollower` is expected to fail. Its assertion holds with the log limit of a 64 MiB server.
