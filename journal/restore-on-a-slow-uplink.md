# A restore failed on a slow link

**Found by** an independent test of the operator's tools.

**Showed as** `context deadline exceeded` after 2 minutes of a restore of 100 MB at 5 Mbit/s or less.

**Cause.** Up to 96 batches share the link, and each had 2 minutes from its start.

**Fix.** A batch times out only after 2 minutes in which no batch has committed. Batches are still sent more than once on such a link, for an unknown reason:
one run sent 202 MB for 100 MB.

**Cost.** A batch that hangs is reported only 2 minutes after the others have stopped committing.

**Test.** `TestBatchTimesOutOnlyAfterOtherBatchesStopCommitting` in `internal/admin/bulk`.
