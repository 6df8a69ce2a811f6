# A backup that could restore nothing showed no lag

**Found by** an independent test of the operator's tools.

**Showed as** a lag of under a second in `status`, while every full backup failed at a limit on the size of files.

**Cause.** The consumer advanced with each file of changes, whether or not a full backup preceded it.

**Fix.** It advances only while the archive has a full backup with no later gap. A restart without one leaves it where it is.

An independent test of that fix found no consumer at all after a gap, because its one creation at the expired position had failed. It is now repeated (`TestConsumerIsCreatedAfterAGapWithoutAFullBackup`).

**Cost.** Until then, the writer lists the full backups once a second. An alert on the lag fires during a long first backup.

**Test.** `TestConsumerAdvancesOnlyWhileTheArchiveCanRestore` in `internal/admin/archive`.
