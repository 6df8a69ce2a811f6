# A stalled upload ended all full backups

**Found by** an independent test of the operator's tools, by reading. It was reproduced only with a stub of the store.

**Showed as** an upload of a full backup that waits without a limit or a message, and holds its snapshot, once the store stops reading.

**Cause.** Only files of changes had a timeout.

**Fix.** An upload fails, and is repeated, if the store neither reads nor finishes for 30 minutes. A file of functions has 30 minutes in all.

**Limit.** A write to a directory that blocks in the kernel cannot be cancelled. `TestBlockedWriteToADirectoryEndsWithItsContext` is expected to fail; a blocked copy replaces the mount.

**Test.** `TestUploadOfAFullBackupFailsOnlyIfItStalls` in `internal/admin/archive`.
