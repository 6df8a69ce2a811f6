# A continuous backup without a full backup did not create its deleted consumer again

**Found by** an independent test of the fixes for the archive's lag.

**Showed as** no consumer in `status`, and so no lag, after `changes consumer delete` while the full backups failed.

**Cause.** The writer remembered that it had created the consumer.

**Fix.** While the archive cannot restore, the writer creates the consumer after each cut, unless it exists. The lag then grows from that cut.

**Cost.** One request per cut in that state, as in the normal one.

**Test.** `TestDeletedConsumerIsCreatedAgainWithoutAFullBackup` in `internal/admin/archive`.
