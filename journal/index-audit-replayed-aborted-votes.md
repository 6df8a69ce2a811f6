# The simulator's index audit replayed an aborted vote

**Found by** a run of 93,500 seeds. At 1728f29, seed 63254 reported "index 6 has 1 entries after its drop".

**Wrong guess.** The entry's attempt had voted just before the catalog that ends the index's maintenance, so the builder's scan seemed to have missed an
undecided insertion. A backfill would then miss objects too. But a scan waits for every earlier vote in its range, and this vote was decided long before.

**Cause.** The store was right, and the audit wrong. A scripted faulty client sent one attempt twice:

1. The first run had version 13 of the catalog, so the front end added the entry's shard as a participant. That shard voted, at index 148. The object's shard
   had version 14 and refused. The entry's shard logged the abort of index 148, at index 150.
2. The second run had version 14, needed no entry, and committed on the object's shard alone.

The audit collected an attempt's writes from all its votes, whatever their decisions. It thus applied an entry that no replica ever stored.

**Fix.** It replays only votes that their shard has committed, which are the ones that replicas apply. It loses no strictness: `checkAtomicity` still fails a
run that is committed on one shard and aborted on another, and an entry that is missing because of an abort now shows in the index's recomputation too.

**Test.** `TestIndexAuditOmitsTheAbortedRunOfACommittedAttempt`. Seed 63254 passes with this change alone.
