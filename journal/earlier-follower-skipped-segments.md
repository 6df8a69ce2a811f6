# A command of 65449ab skipped the redo log's segments

- **Found by** a model's reading of both releases, and independently by a model-run test, in which a "lossless" switch kept only 25,364 to 48,965 of 60,000 objects.
- **Cause.** The segments are a new JSON member beside the old cursor. The released follower and `cluster promote` ignored it, and took the objects for that cursor's cut.
- **Options.** Writing the old format until cluster version 4 needs both appliers. A new key for the state would let the old command continue from a stale cursor.
- **Fix.** While the state has a segment, its old member `part_count` is a string, which those commands fail to decode.
- **Cost.** An old follower that takes over then reports that error in `status`, and blocks the new one until it is stopped.
- **Tests.** `TestSegmentOmitsLargeUnchangedContentAndStopsAnEarlierRelease`. For the other direction, `TestRollingUpgradeOfStandby` kills the released follower inside a window, and two more tests upgrade a sealed standby and a pending fence.
