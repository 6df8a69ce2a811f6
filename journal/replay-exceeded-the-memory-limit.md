# A replay took up to 20 times `--memory`

**Found by** a model-run test of storage and membership.

**Showed as** 1.8 to 5 GiB resident with `--memory 256MiB`, at the start of a server. The feed was on, and commits changed one field of large objects. Either the server had been killed during a catch-up,
or most changes since its checkpoint had expired. Under a hard limit it would never have started.

**Cause.** A replay wrote nothing, and assumed that whatever the last process had logged fits in memory. That was wrong in five ways:

1. It expanded deltas that the last process had accepted and not applied, into the change log's buffer and into the cache.
2. It buffered changes again that had expired.
3. Each replica left up to 128 entries unapplied, of any size, and logs were trimmed by the count of batches.
4. One retained entry pinned its whole batch.
5. All loads of 16 MiB of deltas ended before the cache evicted any of their bases.

The runs showed the first two. The others are from the code.

| option | result |
|---|---|
| Only stop expanding when the storage is full | Not built. All later entries of a blocked replica stay in memory, and the log can be as large as `--memory`. |
| Make changes count towards a checkpoint | Not built. A checkpoint carries the unapplied deltas along, so the first trigger would remain. |
| Apply the whole backlog before the start | Not built. The server would not vote while it writes gigabytes. |
| **Apply the running server's limits, and write when they are reached** | **Chosen.** |

**Fix.** After each 16 MiB of log, or half of the limit of the logs if that is less, the replay applies all chosen entries and trims the logs. It writes a segment if the change log is full, and a checkpoint if
the cache is. It repeats that until the blocked entries fit the same bound, and leaves the rest to the running server. A change that the stored expiry time covers is skipped.

A checkpoint within a replay has two conditions. The log must be durable through its batch, so the tail that no later record shows as synced is replayed without one. And a replica that was installed at a later batch
keeps that position in its record. The simulator used to leave a replay's reads until after the start; it now runs this code, so its small limits and interrupted recoveries cover these checkpoints.

**Tests.** `TestReplayBuffersABoundedAmountOfChanges` (19 MB were buffered), `TestReplayOfAnUnfinishedCatchUpBuffersABoundedAmountOfChanges` (20 MB) and `TestReplayWritesCheckpointsWhenTheCacheIsFull` (13 MB for a limit of 1).

**Results.** Peak resident MiB, one run each. No run had a kernel limit on resident memory, so these are the kernel's high-water marks. The two original cases reached 100 and 229 of 256. With five servers and 1,024 shards:

| objects | `--memory` | after `kill -9` | catch-up | killed during that | copy of all replicas |
|---|--:|--:|--:|--:|--:|
| 60 of 600 kB, with the feed | 256 | 173 | 236 | 237 | 234 |
| 600 of 600 kB, with the feed | 256 | 167 | 239 | 245 | 236 |
| 1,024 of 30 kB, overwritten | 256 | 202 | 177 | 173 | 138 |
| 400 of 600 kB, with the feed | 2,048 | 1,146 | 1,264 | 1,817 | 944 |

**Cost.** The same directory after `bench regional`, alternately on four cores of a busy machine. The larger fleet of [the earlier measurement](replay-time.md) was not run.

| | before | after |
|---|---|---|
| No checkpoint yet: seconds | 2.06, 1.99, 1.95 | 2.08, 1.95, 2.15 |
| peak MiB | 1,076, 1,075, 1,076 | 833, 798, 799 |
| 18 s after a checkpoint: seconds | 1.43, 1.34, 1.50 | 1.61, 1.49, 1.62 |
| loads of bases, in thousands | 111, 111, 111 | 150, 147, 147 |

## A failed seed

One of 10,000 new seeds (506312) ended with a missing batch in the write-ahead log. The cause was in the simulator. A replay now writes to the store, and when that write failed, the simulated crash
left it undecided. The next start saw the checkpoint and reused the log, and a later crash undid the checkpoint. An interrupted recovery now crashes the store, as every other end of a process does.
