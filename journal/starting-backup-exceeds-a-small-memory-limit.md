# A starting backup can exceed a small `--memory` (open)

**Found by** a model-run review of the code. A model-run test then broke the first fix.

**Cause.** A server holds the commits from a snapshot's first pin until its cut in memory. That takes about three round trips per 128 shards.
The limit is 256 MiB for backups, and as much for exports, also if `--memory` is less.

| option | result |
|---|---|
| A seventh of `--memory`, at least 20 MiB | Undone. With 256 MiB, 1,024 shards, 80 ms between the command and the server, and 48 MB/s of updates, all five attempts of `backup` failed in 3 of 3 runs. Before, 5 of 5 commands had succeeded. |
| That limit, and all shards captured at once | Not tried. It saves at most a factor of 8 in round trips, and none of the barrier's time. A cluster with few shards gains nothing, so some backups would still fail. |
| The commits beyond the limit go to the disk | Not tried. It would give both the bound and the backup. |

**Decision.** The limit is a seventh of `--memory`, but at least 256 MiB. A cluster without a backup is worse off than one that briefly takes more memory.

**Tests.** `TestBackupOfASmallServerStartsUnderHeavyWrites` fails with the lower limit. `TestStartingBackupStaysWithinTheMemoryLimit` is expected to fail.
