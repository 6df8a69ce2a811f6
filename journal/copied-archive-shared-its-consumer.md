# A copy of an archive shared its consumer

**Found by** a model's review of the manual, which admitted it.

**Showed as** one lag for two continuous backups, so that a healthy one could hide a stalled one.

**Cause.** The consumer's ID is [a file of the archive](archives-share-a-consumer.md), and is copied with it.

**Fix.** The archive records a hash of its location. A writer that finds another one deletes the consumer and draws a new ID. After a move,
that leaves one consumer. After a copy, the original's writer creates its own again within 2 s, or at its next start.

Keeping the former consumer would raise an alert for ever after each move. A new ID at every start would also cover equal paths, but leave a
lagging consumer whenever two writers of one archive overlap.

**Stays.** A copy with the same absolute path on another machine cannot be told from a restart, and a copy whose original never runs again
not from a move.

**Cost.** The consumer's name changes with the archive's path or endpoint.

**Test.** `TestCopyOfAnArchiveHasItsOwnConsumer`. This fix had [a bug of its own](orphan-consumer-of-overlapping-writers.md).
