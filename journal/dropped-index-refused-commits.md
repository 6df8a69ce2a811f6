# A dropped unique index refused commits

**Found by** an independent test of the operator's tools, with no fault.

**How it showed.** After `index drop` had returned, a transaction that wrote two objects with equal values got "unique index violated" from four of five
servers. So did its retries, until another commit passed through the same server.

**Cause.** A front end learns of a new catalog when a leader refuses its `Prepare`. But it finds two failures by itself, and then sends none: equal values
within one commit, and entries that exceed a limit. Both were reported as final, from a catalog of any age. Queries already fetched the catalog before such a refusal.
The simulator missed it because its load keeps every front end's catalog current.

**Fix.** Before either refusal, the front end fetches the catalog from one of the commit's own shards, so that no other shard has to be available. If the
version has changed, the client runs the transaction again.

**Cost.** One round trip and a confirmation of the leader's ballot, for these refusals only.

**Failed attempt.** The first test passed without the fix. Its new clients sent no replaced bodies, and for a few such writes the front end guesses that
no entry changes, so they reach a leader.

**Test.** `TestDroppedIndexRefusesNoCommit`.
