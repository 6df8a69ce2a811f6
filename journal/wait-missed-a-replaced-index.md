# `Wait` slept for a minute after its index was replaced

**Found by** a model-run test of indexes and rights.

**Showed as** a transaction that waited on an empty query, and ran again only 55 s after a matching write.

**Cause.** The wait was subscribed to a prefix of the former index. Dropping that deletes its entries, but an empty range has none.

**Fix.** A wait for a range of an index also subscribes to `waits.CatalogHash`, which a leader invalidates when it logs a catalog. The
validation then fails if the index has been dropped. A leader keeps only hashes of prefixes, so it cannot find the waits of one index.

**Cost.** One more subscription for each shard of such a wait, and one validation for each change of any index. No message is new, and a
server of an earlier release only lacks the wake-up.

**Test.** `TestWaitForAnEmptyRangeFollowsTheReplacementOfItsIndex`.
