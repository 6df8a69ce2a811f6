# The marker of an erasure could span the records and their copies

**Found by** an independent test of an earlier fix, by reading: a crash during an erasure leaves a marker table that spans live keys.

**Showed as** one table with the keys from `00` to `ffff`, after the erasure of a small store. Damage to a table's footer makes all keys between its first and last unreadable,
here each checkpoint record and its copy, which forces a rebuild.

**Cause.** Every other table ends at the prefix of the copies. The marker did not.

**Fix.** It does too. A marker may still span objects, but so does the table that it rewrites, whose damage has the same effect and is repaired from the peers. An interrupted
erasure is repeated at the next start.

**Test.** `TestRewriteMarkerDoesNotSpanRecordsAndTheirCopies` in `internal/storage/pebblestore`.
