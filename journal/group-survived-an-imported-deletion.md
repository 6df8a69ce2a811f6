# An import kept a group across a deletion, and dropped one between two rows

**Found by** an independent test of the operator's tools (the first part), and a review of its cause (the second).

**Showed as** an object that one row deleted and a later row created again, and that still had its former group. With `--duplicates last`,
a row with counters and no group also discarded the group that an earlier row had set. Neither happened if the rows were far apart.

**Cause.** Rows share a transaction. In one transaction, `Delete` and `Put` together keep the stored group, and the `Delete` that resets a row's counters
discards an earlier `SetGroup`. Values, references and counters were right.

**Fix.** A row that follows a deletion of its key sends a declared group of 0. For a write that creates the object again, the front end then moves it to its directory shard, without a placement.
The importer cannot do that alone, because only a committed deletion removed a placement. A batch sets a key's group again after it has reset the counters.

**Failed attempts.** An empty, undeclared group left the object in its former group, as an automatic member. Before that, the batch first committed those deletions. An independent test then had a unique index refuse the rest, which left the objects deleted (`TestRefusedImportLeavesNoObjectDeletedThatItCreatesAgain`).

**Cost.** One more round trip between servers for a batch with such rows.

**Test.** `TestRowsOfOneKeyHaveTheEffectOfSeparateImports` in `test/e2e` compares all 64 sequences of three rows, of four kinds, with one import per row.
