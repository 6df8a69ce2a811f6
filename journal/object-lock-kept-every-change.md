# One locked version kept every change for ever

**Found by** a model-run test against a mock of S3.

**Showed as** 41 of 41 files of changes still in a bucket after 20 full backups, long after their locks had ended.

**Cause.** The expiry ended at its first refusal. If the lock is longer than `--keep`, some expired full backup is always locked, and
full backups came first. A store that refuses the deletion itself had the same effect.

**Fix.** Each version is tried, and the refusals are reported together. A file with a remaining version keeps its delete markers. A full
backup that cannot be deleted keeps only the changes that follow it.

Stopping at the first refusal of each directory would save requests, because locks usually end in order. One legal hold would then keep
all later files.

**Cost.** One refused request per locked version and attempt, 16 at a time. A lock of 30 days with a `--keep` of 7 makes that up to two
million, and a full backup that falls due meanwhile waits. This was not run against a real service.

**Stays.** A locked version outlives `--keep` until its lock ends, which is the purpose of a lock. Google Cloud Storage's soft-deleted
objects cannot be deleted before their time by any request. Whether its noncurrent ones can be listed through its S3 interface could not be
tested without the service, so the manual asks for a lifecycle rule.

**Tests.** `TestLockedVersionKeepsOnlyItsOwnFile` in `internal/admin/objectstore`, and `TestLockedFullBackupKeepsOnlyItsOwnChanges` in
`internal/admin/archive`.
