# A superseded restore undid later commits

**Found by** an independent test of the operator's tools, on 141b739.

**Showed as** 160 of 200 commits overwritten by a paused restore that resumed after a second run had finished. It could also recreate the restore's key, which blocked backups.

**Cause.** Its batches never read that key.

**Fix.** That of the [restore gate](restore-gate.md): each batch and each change of the state reads the state, and fails unless its own run is the owner. Both cases pass.

**A second find.** An independent test of that fix paused a run while it built indexes. It resumed after the operator had dropped an expiring index, created that again, and
200 of 200 later objects expired. Deployments of functions had the same gap. An index is now declared in a transaction that reads the state. A deployment
is no transaction, so it carries the restore's ID, and a server refuses it once that restore has finished.

**Test.** `TestPausedRestoreWritesNothingAfterAnotherHasFinished` in `internal/admin/backup`.
