# A full archive disk stayed full

- **Found by** an independent test of the operator's tools.
- **Symptom.** While full backups failed for lack of space, no expired file was deleted.
- **Cause.** Retention ran only outside the loop that repeats a full backup.
- **Fix.** It also runs after each failure.
- **Test.** `TestRetentionIsEnforcedWhileFullBackupsFail`.
