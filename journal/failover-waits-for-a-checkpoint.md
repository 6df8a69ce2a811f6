# A failover can wait for a checkpoint

- **Found by** the simulator, with seed 7975 at 10907d9. It was not seen on real servers.
- **Symptom.** With one follower cut off and the leader paused, a shard had no serving leader for over 2 s. No data was affected.
- **Cause.** A follower outside the primary quorum gets its entries up to 150 ms late. Only the leader keeps them for it. The new leader had dropped them as a follower,
  so its quorum needed a copy of the whole shard. The seed's log limit is 256 bytes. A real server's followers keep at least 0.5% of `--memory`.
- **Failed attempt.** Followers kept the entries after `replicated_index`. Those of an idle shard never learn that it has advanced, so they did not release the memory.
- **Fix.** The limit drops none of the last 256 KiB of a shard's entries, the most that a leader defers, until they are 300 to 600 ms old. They do not age while the leader is late or absent.
  An idle shard's entries simply age, so nothing has to be learned. The cost is up to 256 KiB per busy replica beyond the limit.
- **Test.** `TestFailoverNeedsNoCheckpointForADeferredFollower`.
