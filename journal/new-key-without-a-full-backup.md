# A new key could not restore its archive

**Found by** a review of the continuous backup.

**Showed as** "identity did not match any of the recipients" for `--as-of latest` with the new key alone, after a restart with another `--encrypt-to`.
It lasted until the next full backup, up to a day later. If the former key was lost, so was the backup.

**Cause.** The writer continued from the last full backup, and could not tell its recipients: age hides them.

**Fix.** The writer records a hash of its keys in the name of an empty file, before it writes with them. A full backup is due while the last one precedes that
record, so also after a crash, and the command fails if it is interrupted before.

**Failed attempt.** The hash was first the content of an unencrypted file, but a test requires that every file is encrypted.
A full backup at every start would need no record, but would read the whole cluster after each restart.

**Cost.** The directory `recipients`, and one full backup per change of the keys.

**Tests.** `TestEachCurrentKeyOfAnArchiveReadsItsLatestState` in `test/e2e`, and `TestFullBackupForNewRecipientsStaysDueAcrossRestarts` in `internal/admin/archive`.
