# A continuous backup did not notice a damaged file of changes (open if it is encrypted)

**Found by** a model's review of the manual. After one flipped bit, the archive could not restore any later state until its next full backup, and the lag stayed low.

**Cause.** The checks only listed names.

| option | verdict |
|---|---|
| Read all files in each check | A day has 86,400 of them, and a check runs every 3 minutes. Not built. |
| Read a fixed number per check | An idle archive with a few large files would be read every 10 s. Not built. |
| Read each new file, and all those of the latest state four times per full interval | Chosen. |

**Fix** (`scrub.go`). The changes of a damaged file are copied from the feed again, and only then is it deleted. If they have expired, the file stays, the lag grows, and a full backup starts.

**Cost.** The command downloads each file 2.5 times on average, which a cloud provider may bill, and lists the new names every 10 s. From a directory, on four cores of a loaded machine, three passes took
24 to 30 µs per file of one transaction, and 52 to 55 ms per file of 40,000 synthetic ones. Nothing was measured with S3.

**Open.** Damage can go unnoticed for a quarter of the full interval. Files before the last full backup are not read again. The fix cannot verify an encrypted file, because the command has no private key. Nothing else was built for that:

- A checksum in the name or after the content makes the file unreadable for released programs.
- A file with the checksum, as for full backups, doubles the uploads, which are sequential and so determine the lag.
- Checksums in memory end with the process, and take an overlapping writer's upload of the same name for damage.

**Tests.** `TestWriterReplacesADamagedFileOfChanges`, `TestDamagedChangesThatHaveExpiredStayAndCauseAFullBackup`. `TestWriterReportsADamagedEncryptedFileOfChanges` is expected to fail.

## An interrupted repair

A model-run test of the fix sent SIGTERM after the report of the damage. The backup exited with 0 and "archived every commit so far", although a restore failed. The damage now counts against the archive until a scrub has finished.
That script passes, and `TestArchiveCannotRestoreUntilADamagedFileIsReplaced` shows it. The exit's message misleadingly names an incomplete full backup. By reading, a stop after the repair, but within the same scrub, also exits with 1.
