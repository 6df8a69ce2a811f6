# A backlog of copied changes is read slowly (open)

**Found by** a model-run test of storage and membership.

**Shows as** a feed that is read 8 to 340 times more slowly, once a server that has copied its replicas leads them.

**Cause.** Copies arrive a few shards at a time, so each of their segments has a long period of few shards. A page loads the whole run of every
shard that overlaps its time. Together those exceed the run cache, so the next page loads them again.

**Next idea,** not attempted: seek by time (`collectShard`) in such segments. A segment would have to record that it has copies.

**Test.** `TestBacklogOfCopiedChangesIsReadInProportionToItsSize` counts the scanned bytes: 130 times those of the pages.
