# A unique index became ready over duplicates

**Problem.** Two objects shared a plate and were being written while a unique index was built. It became `ready` without one of them, and its backup could not be restored.
An independent test found it on real processes. The simulator never had.

**Cause.** The objects had different directories, so each got a transaction of the builder, which wrote the same entry blindly. After two conflicts both asked for an advisory lock on
that entry, got one grant, and committed as one batch. The second write replaced the first in the batch's run, so the leader saw one entry for one object. The front end's check of batches
covered only the entries that it derives itself. The simulator's builder ran its tasks one after another, so two of its transactions never met.

**Fix.** The front end refuses any batch with a write of an entry, and its members run alone. That also covers an expiry's deletion of an object in a batch with the builder's entry for it.
The simulator's builder now runs its tasks concurrently.

| option | why not |
|---|---|
| The builder reads each unique entry before it writes it | A further round trip per transaction, and it does not cover the deletion. |
| The builder's transactions ask to run alone | It protects only against builders of this release, and the rule about batches would be in two places. |

**Reproducing it.** Wrong guess: that concurrent tasks and hot duplicates would be enough. 60 seeds of 10 builds passed without the fix, and the six that were traced formed no batch: a key's first lock
request joins no queue, so both transactions must also fail under a lock, and then ask again within one round trip. `TestUniqueBuildFailsIfItsTransactionsShareABatch` forces that, and fails in 8 of 20
seeds without the fix. The planted bug is `batch_merges_builders_entries`.

**A second bug.** With hot duplicates, 6 of 12 seeds never finished the build. A refusal is final only if the transaction's reads are still current one round trip later, and its commit has ended
the lock by then. After six runs the builder now reads the unique entries, and returns the violation from its function, which is validated under the lock (`TestUniqueBuildOverHotDuplicatesEnds`).
An application's update that reads such an object had the same problem (`TestUpdateThatReadsAHotObjectGetsItsUniqueViolation`). After one such refusal, its commits under a lock now ask the front end to read
and validate their unique entries first. A violation is then reported before any Prepare has ended the lock, so the client's validation succeeds. Other commits pay nothing.

| option | why not |
|---|---|
| Reuse the refusal for a rerun with equal writes | Not exact, and writes usually depend on the hot object. |
| The coordinator waits for the other shards' votes, which validate the reads | Not exact after a speculative read: its writer may free the value, and not have reached the entry's shard yet. |

**Existing clusters.** Every unique index from before cluster version 3 has a warning until `index create --replace` has rebuilt it. A restore leaves an impossible index `failed`, and finishes.

| option | why not |
|---|---|
| Check each at the upgrade, and fail it on a duplicate | An upgrade would stop its queries and its enforcement, so more duplicates would follow. |
| Replace each automatically | It doubles the entries during an upgrade, and ends cursors and live queries at a time that nobody chose. |
