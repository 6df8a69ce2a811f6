# One unavailable shard stopped all expiry

**Found by** an independent test of the new features, by reading.

**Showed as** a sweep that deleted nothing on healthy shards, once the objects of a shard without a majority filled the first pages of each partition.

**Cause.** Every sweep read only the oldest entries. Also, one object that had moved to that shard failed the whole batch of its directory.

**Fix.** A sweep reads further pages while they have errors. It skips the objects of an unavailable directory, and halves any other batch that is unavailable.

**Cost.** During the outage, each sweep lists the entries that it cannot delete again, and makes up to two refused transactions for each such moved object.

**Test.** `TestExpiryPassesTheObjectsOfAnUnavailableShard` in `internal/testing/sim`.
