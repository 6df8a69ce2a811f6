# An import kept a group across a deletion, and dropped one between two rows

**Found by** an independent test of the operator's tools (the first part), and a review of its cause (the second).

**Showed as** an object that one row deleted and a later row created again, and that still had its former group. With `--duplicates last`,
a row with counters and no group also discarded the group that an earlier row had set. Neither happened if the rows were far apart.

**Cause.** Rows share a transaction. In one transaction, `Delete` and `Put` together keep the stored group, and the `Delete` that resets a row's counters
discards an earlier `SetGroup`. Values, references and counters were right.

**Fix.** A batch first commits the deletions that its later rows supersede. It sets a key's group again after it has reset the counters.

**Cost.** One more transaction for a batch with such deletions.

**Test.** `TestRowsOfOneKeyHaveTheEffectOfSeparateImports` in `test/e2e` compares all 64 sequences of three rows, of four kinds, with one import per row.
