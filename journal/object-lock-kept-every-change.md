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

**Stays.** A locked version outlives `--keep` until its lock ends, which is the purpose of a lock.

**Tests.** `TestLockedVersionKeepsOnlyItsOwnFile` in `internal/admin/objectstore`, and `TestLockedFullBackupKeepsOnlyItsOwnChanges` in
`internal/admin/archive`.

## Google Cloud Storage

**Noncurrent objects.** The service lists versions in its own format, unless a header asks for Amazon's. With a mock of that, the expiry failed with
"unrecognized option:Marker", and deleted no version. It now sends the header to that service, under its `x-amz` name: other clients' sources say that the documented `x-goog` name
is refused beside an S3 signature. That costs no request. **This was not run against the service.** Its reference names only the parameter `generation` for a deletion, and the client library can send only
`versionId`. So the manual still asks for a lifecycle rule. The test is `TestDeleteVersionsErasesNoncurrentObjectsOfGoogleCloudStorage`.

**Soft delete has no fix.** By the service's manual it is on by default, and a soft-deleted object cannot be deleted before its time, not even by a lifecycle rule, which our manual had wrongly advised.
Overwriting first does not help, because overwritten content is kept too. The reference of the S3 interface has no parameter for the policy, so the command cannot report it either.
`TestDeleteVersionsErasesSoftDeletedObjectsOfGoogleCloudStorage` is expected to fail.
