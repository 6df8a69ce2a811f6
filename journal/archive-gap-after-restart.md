# A restart of a lagging continuous backup left a gap

**Found by** an independent test of the operator's tools.

**Showed as** "the archive lacks some changes" for times whose changes the servers still had, with no message from the writer.

**Cause.** A full backup can finish while the files of changes are still behind it. The next run began at the last full backup.

**Fix.** It begins at the end of the files of changes. If the servers have dropped that cursor, it says so, and continues at the last full backup, or else at the present.

**Test.** `TestWriterContinuesChangesThatLagBehindFullBackups` in `internal/admin/archive`.
