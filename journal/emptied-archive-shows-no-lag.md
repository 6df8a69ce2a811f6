# An archive that had lost its files showed no lag

**Found by** an independent test of the operator's tools.

**Showed as** a lag of 1 s and exit status 0 after an S3 server had returned with an empty bucket. Nothing could be restored until the next scheduled full backup.

**Cause.** The writer never looked for a full backup again once it had seen one.

**Fix.** Every 10 s, and when it stops, it lists the full backups from the last known one on. If there is none, it treats that as a gap: the lag grows,
a full backup starts, and a stop before its end is an error. A failed listing changes nothing. Only `restore --check` finds the loss of other files.

**Cost.** One listing per 10 s, which delays the next file of changes by at most 5 s.

**Tests.** `TestEmptiedArchiveLagsUntilItHasANewFullBackup` and `TestWriterOfAnEmptiedArchiveStopsWithAnError` in `internal/admin/archive`.
