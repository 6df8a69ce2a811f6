# The rerun of a finished restore created a dropped index again

**Found by** a reading of the code, and shown on real processes by an independent test of the operator's tools.

**Symptom.** A restore was killed after it had admitted applications, and before it had deleted its state. The cluster served, but every
backup failed and asked for a rerun of the restore. That created the backup's indexes again, also one that had been dropped since. An expiring
index then deleted 100 of 101 objects. A unique one failed to build, so backups stayed refused.

**Cause.** A backup failed on any restore state, even a complete one. The rerun skipped the objects of a complete state, but not its indexes.

**Fix.** A backup fails only if objects may be missing (`IsPartlyRestored`, as for archives), and the rerun of a complete state writes no index. It costs nothing.

**Test.** `TestRestoreThatWasInterruptedAfterAdmittingApplicationsIsComplete`.
