# `restore --as-of latest` could not be resumed

- **Found by** an independent test of the operator's tools.
- **Symptom.** While the archive grew, a second run was refused as the restore of another backup.
- **Cause.** Each run chose the latest state again.
- **Fix.** The restore's state has the chosen time, and `latest` means that time while the restore is unfinished.
- **A second cause,** which an independent test of the fix found: a full backup that finishes between the runs gives the same state in another order. The restore then starts again at the first object.
- **Tests.** `TestRestoreRefusesDamageAndContinuesAfterAnInterruption`, `TestRestoreStartsOverWithAnotherBackupOfTheSameState`.
