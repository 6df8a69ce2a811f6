# A full backup with a future time delayed the next ones

**Found by** a reading of the code.

**Symptom.** If `backup --continuous` wrote a full backup while its clock was a year ahead, then after a correction and a restart
it wrote no other for a year. Meanwhile a restore had ever more changes to replay.

**Cause.** The next full backup was due `--full-interval` after the time in the name of the last.

**Fix.** If that time is in the future at the start, the command takes a full backup at once. That is its only cost. The earlier file is deleted with
those that precede the new one, or at its own expiry, whichever is later.

**Test.** `TestFullBackupWithAFutureTimeDoesNotDelayTheNext`.
