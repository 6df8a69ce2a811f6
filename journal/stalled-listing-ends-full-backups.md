# One stalled S3 listing ended all full backups

**Found by** an independent test of the fix for stalled uploads.

**Showed as** no further full backup and no message, after a proxy had sent the headers of a listing without its body.

**Cause.** Retention runs between the full backups, and its requests had no timeout. That of the S3 client ends with the headers.

**Fix.** The S3 store fails a deletion, or a page of either kind of listing, after 2 minutes. The upload that records the recipients has that timeout too.

**Cost.** None.

**Test.** `TestS3RequestFailsIfItsResponseBodyStalls` in `internal/admin/objectstore`.
