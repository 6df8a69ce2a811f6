# Deleted values outlasted the archive's retention

**Found by** an independent test of the operator's tools.

**Showed as** a hidden, partial full backup that stayed for good after the continuous backup was killed. By reading, an unfinished S3 upload stayed too, and `--keep 1h` kept a value for up to 48 h.

**Cause.** Expiry saw only complete files, and ran only after a full backup.

**Fix.** Expiry also runs at the start, and whenever a full backup reaches the age of `--keep`. It deletes temporary files and aborts multipart uploads of that age (7 days with `--keep 0`).
Younger ones stay, because a second writer may own them.

**Cost.** The S3 credentials should allow listing and aborting multipart uploads. Otherwise the command reports that, and continues.

**Tests.** `TestWriterDeletesExpiredAndAbandonedFilesBetweenFullBackups` in `internal/admin/archive`, and `TestDeleteUnfinishedAbortsOnlyOldMatchingUploads` in `internal/admin/objectstore`, against a mock.
