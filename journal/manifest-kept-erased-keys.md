# Pebble's manifests kept erased keys

**Found by** `TestDeletedValuesLeaveEveryFile`, which had been relaxed to allow it.

**Showed as** an indexed value in `MANIFEST` files until the server's second restart, which may never come.

**Cause.** A manifest lists the first and last key of every table since it began. By default Pebble starts another only at a restart or at
128 MB, and it always keeps the previous one. It has no public call that forces a new one.

**Fix.** `MaxManifestFileSize` is 1. Pebble's second condition then decides: it starts another manifest once the edits have named as many
tables as the store has. A rewrite replaces every table and ingests a marker for each, so the rewrite after the one that dropped a key
passes that bound at least twice.

Forcing two changes right after the first rewrite would take twice as many dummy ingestions as there are tables. Reopening the store would
stop its reads.

**Stays.** Such a key lasts one interval longer than a value.

**Cost.** `BenchmarkCheckpoint`, three alternating runs on a shared machine:

| mutations | before | after |
|--:|--:|--:|
| 100 | 1.4, 1.3, 1.9 ms | 2.0, 1.7, 3.0 ms |
| 300,000 | 293, 278, 343 ms | 286, 267, 399 ms |

Commits do not wait for a checkpoint. The format is unchanged.

**Tests.** `TestSecondRewriteDropsADeletedKeyFromTheManifests`. `TestDeletedValuesLeaveEveryFile` again exempts no file, and restarts no server for that.
