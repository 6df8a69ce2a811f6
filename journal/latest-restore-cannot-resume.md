# `restore --as-of latest` could not be resumed

- **Found by** an independent test of the operator's tools.
- **Symptom.** While the archive grew, a second run was refused as the restore of another backup.
- **Cause.** Each run chose the latest state again.
- **Fix.** The restore's state has the chosen time, and `latest` means that time while the restore is unfinished.
- **Test.** `TestRestoreRefusesDamageAndContinuesAfterAnInterruption`.
