# One flipped bit at a start discarded all replicas

**Found by** an independent test of the operator's tools. With one bit flipped in a table on each of three stopped servers, all three rebuilt, and every shard was lost.
The table was one of the change log, or the marker that an erasure leaves behind. No object was damaged.

**Cause.** Only the scrubber isolated damage, and two reads precede its start. Loading the change log expected the damage to be isolated already.
Loading the marks of unreadable keys reads every table with a range key, and any error failed the opening of the store.

**Fix.** Both now isolate the table themselves, and read again. The read-only opening that precedes the real one cannot, so it treats every absent key as unreadable, which makes it use a record's copy.
The other reads of a start, of records and of unused partitions, already tolerated damage. There is no cost.

**Tests.** `TestSegmentThatIsDamagedBeforeAStartIsDropped`, `TestDamagedTableWithRangeKeysDoesNotFailTheOpening`.
