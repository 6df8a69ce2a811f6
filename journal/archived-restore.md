# `--as-of` could return a half-restored state

**Found by** an independent test of the operator's tools, by reading.

**Showed as** a state with only some of a backup's objects, for a time during a restore into a cluster that had a continuous backup already.

**Cause.** A restore keeps the writer out, so there is no cut within it. But the feed has the restore's transactions, and a time between two distant cuts selects by transaction.

**Fix.** The replay follows the restore's state object, and refuses a state in which the restore has begun to write and is not complete. There is no cost.

**Test.** `TestStateOfAnUnfinishedRestoreIsRefused` in `internal/admin/archive`.
