# A live query was refused by its index's former definition

**Found by** a model-run test of indexes and rights.

**Showed as** `ErrInvalid` "is partitioned by depot" on idle servers, long after the index was replaced by one without partitions.

**Cause.** A server fetched the current catalog before it refused a query that does not compile. This refusal came later, from the hub of watches.

**Fix.** It is part of compiling a watched range, so it follows a fetch too.

**Cost.** Such a refusal takes one more round trip.

**Test.** `TestLiveQueryIsNotRefusedByTheFormerDefinitionOfItsIndex`.
