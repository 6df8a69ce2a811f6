# The expiry trusted a damaged full backup

**Found by** a model-run test of the operator's tools.

**Showed as** "the backup is intact" and exit status 0 from `restore --check`, although the archive's last full backup was truncated.
`--keep` then deleted the earlier one, after which no state could be restored.

**Causes.** The check fell back to the earlier full backup, as a restore does, and judged only the result. The expiry looked only at names.

**Fix.** The check does not fall back. The writer reads a full backup before it deletes what precedes it, and on any doubt takes an
earlier one as the base. It also reads each new one back, and replaces the last one if that is damaged.

The writer has no private key, so an encrypted backup needed a checksum of its stored bytes:

| option | result |
|---|---|
| Keep it in memory | Lost at each restart, which is more frequent than `--keep`. |
| A trailer | age refuses data after its last chunk. |
| S3's ETag | A directory has none, and it describes the upload, not what a download returns. |
| A field in the backup's name | The released command refuses an archive with such a name. |
| An empty file in a new directory, named after it | Chosen. Earlier releases ignore the directory. |

An encrypted backup of an earlier release has no checksum, so nothing is deleted on its strength. Those files go when the first full
backup of this release is older than `--keep`.

**Not done: reading files of changes back.** Right after the upload that proves nothing: S3 has checked its MD5, and a directory answers
from the page cache. Finding later damage takes a periodic download of everything, and for encrypted files a second file per second or
a format that released commands cannot read. That is a scrubber, a new feature, and `restore --check` does its work with the key. Such
damage costs the states up to the next full backup, and never the last restorable one, because the expiry does not depend on those files.

**Cost.** Two downloads of each full backup. The writer needs the right to read. Neither was timed.

**Tests.** `TestExpiryKeepsTheLastIntactFullBackup`, `TestCheckFailsAlthoughAnEarlierFullBackupIsIntact` and
`TestWriterReplacesADamagedFullBackup` in `internal/admin/archive`.
