# A backup that keeps up, and a parallel restore

This replaces the decisions of [continuous backup](continuous-backup.md) about one reader and about changes that exceed memory.

## Problem

At 35,000 txn/s the backup's lag grew by half a second each second: one session server merged the whole feed, and one core compressed it.
A restore built each index afterwards, on one server, and read the archive once for each GiB of changed objects. A day of a 400-million-object cluster would have taken over a hundred passes.

## Who uploads

Only the last column was built.

| | leaders upload sealed segments | several processes, one per key partition | one process, parallel time ranges |
|---|---|---|---|
| Credentials | Every server can write the archive, so whoever takes the cluster can damage its backup. | On the backup's machines | On one machine |
| Encryption | A key change must reach 120 servers, and be ordered with their files. | Per process | Unchanged |
| Failover | A new leader must learn what was uploaded: a log entry per shard and second. | Leases between the processes | Continue after the last file |
| Files a day, at one per second and writer | 10 million | 86,400 per partition | 86,400, and one per 16 MiB |
| The latest state | The lowest end of 1,024 shards | The lowest end of the partitions | The last file |
| Servers' CPU | No merge, which would save about 37 us of 430 per commit | A merge | A merge |
| Bytes through one machine | None | A share | All: about 600 bytes per reassignment when compressed, so 24 MB/s at 40,000 txn/s and 240 MB/s at 400,000 |
| Format | New | New | Unchanged, and so are repairs, markers and expiry |

A network card carries tenfold growth, so the first two buy little beyond 9% of the servers' CPU. Key partitions within one process would have had to be joined again; consecutive ranges are the feed's order already.
A range is sized by the commit time that the last 2 MiB took. I kept uploads in order: after a crash, a hole among parallel uploads cannot be told from a lost file, and `--as-of latest` would fail.
I had guessed 150 bytes per transaction, and one connection. With 600, a file's parts go to S3 in parallel. That was tested against a mock and SeaweedFS, and not timed.

The [figures](earlier-figures.md#continuous-backup-and-restore) are from one run. The command takes 24 us per transaction, so 400,000 txn/s would need ten cores. That rate was not run, and the command was not profiled.

## The cut of a full backup

A barrier pauses every shard until the slowest leader answers, to keep real-time order between unrelated clients. A restore to a marker never had that order, because it is a cut of the feed.
So a backup now asks each leader for its highest time, and resolves the maximum. The pins' own commit times would not do: an acknowledged commit may be undecided on every shard. The simulator catches that variant (`cut_has_only_applied_commits`).
Exports keep the barrier, and so does the restore's check that the cluster is empty.

## Index entries

| option | result |
|---|---|
| Build afterwards (before) | One server lists and reads every object again, for each index. |
| The command derives entries, and writes them by partition | Not built. Leaders refuse entries of an index that is not in the catalog, so it needs a new state of the registry, and it would repeat the rules of every kind of index. |
| Declare ready indexes while the cluster is empty | **Chosen.** Every front end derives entries, and leaders check them as for any commit. Batches go to their shards' leaders, so no session server sees them all. |

A unique index of the former release can be ready over duplicates. If an index refuses an object, the restore drops the indexes, and builds them afterwards as before.

427,000 grouped objects with two indexes, five servers on six busy cores, alternately: 10.3, 7.9 and 9.5 s, against 19.1, 17.5 and 19.8 s for b69ded6. On 627,000 objects, the indexes added 23% without groups and 45% with them (one run each).
An index with `partition_by` spreads a batch's entries over many shards, and was not timed.

## Merging the changes

| option | result |
|---|---|
| Passes over ranges of key hashes (before) | Quadratic, on one core. |
| Load the full backup, and apply windows of changes to the cluster | Not built. Changes of random objects hardly coalesce in a window, so a day would be billions of replicated writes. |
| External hash aggregation | **Chosen.** The full backup's objects are the first changes, so there is one path. Sums that exceed memory go to 4,096 buckets of an unnamed file, which is compacted whenever it has doubled. |

`BenchmarkReplay`, 2 million objects on 8 cores, one run: 1.7 s without changes, and 4.7 s with 1.2 million transactions. With 32 MiB of memory, 2.1 and 8.5 s.
The price is paid where few objects have changed: 627,000 objects on two cores took 3.0 s instead of 1.8, because each goes through a map. `$TMPDIR` needs three backups' size instead of one.
The output's order depends only on the keys, so an interrupted restore also continues from an earlier full backup.

## Applying a cut to a live cluster

A standby must finish a cut after its source is lost, so the applier stores a redo log first. The log has counters' values, which makes it idempotent; progress markers in each batch would not survive splitting a batch.
Objects may swap unique values, so no order of single writes need work. The batches that an index refuses are logged with their counters, deleted, and created again. That triples their cost.

At first every write of a grouped object was a group change. The feed now says when a placement is unchanged. The standby's CPU per transaction, at 3,000 to 5,000 txn/s on a busy machine, alternately: 238, 362 and 292 us, against 314, 429 and 397.

## Checks

`TestEveryRestoredCutIsTheStateOfTheSourceDespiteFaults` kills and pauses servers, crashes the writer, fails uploads before and after their effect, and deletes files. Snapshots of the servers' storage are the oracle, so it does not trust the feed.
