# One damaged full backup made a day of the archive unrestorable

**Found by** an independent test of the operator's tools, by reading.

**Showed as** "the backup is damaged" from `restore --as-of`, although the previous full backup and all changes since were intact.

**Cause.** A time had exactly one full backup.

**Fix.** A replay first reads its full backup, and on an error says so and takes the previous one, if the changes since have no gap.

**Cost.** One more read of the full backup, if there is an earlier one. An export to a stream could not start again after its first object.

**Test.** `TestDamagedFullBackupIsReplacedByAnEarlierOne` in `internal/admin/archive`.
