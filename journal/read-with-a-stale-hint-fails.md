# A read with a stale hint failed with the hinted shard

**Found by** a model-run test on seven processes. An object had moved to another shard, but a session server's location cache still named the former one. That shard's leader and one follower were then paused.
A view that started within 0.1 s got `ErrUnavailable` after 1.6 s, although the object's shard and its directory were healthy. Views that started 3 s later succeeded, as did all after a crash instead of a pause. add44365 fails likewise.

**Cause.** `locator.chooseShard` skips a hint whose shard has no leader, but only when it sends the read. If the leader fails unnoticed, the read waits for that shard, and the shard's outage ends it.

**Fix.** When a read's shard loses its leader, `redirectToDirectories` sends each key that a hint led there to its directory, if that has a leader. A read that starts then does the same.

**Cost.** If the hint was right, the directory redirects the read back. That round trip is part of the wait for the failover.

**Test.** `TestReadWithAStaleHintDoesNotNeedTheHintedShard`.
