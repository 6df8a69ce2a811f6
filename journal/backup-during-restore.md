# A backup that began during a restore lacked objects

**Found by** an independent test of the operator's tools, on 141b739.

**Showed as** a backup that exited with 0 and passed `--check`, without up to a fifth of the objects.

**Cause.** A snapshot was no prefix of the real-time order, so it could miss both the restore's key and some of its batches.

**Fix.** A snapshot is a [barrier's cut](snapshots.md), and the [restore gate](restore-gate.md) refuses it anyway. The case passes.

**Tests.** `TestClusterRefusesClientsUntilItsRestoreHasFinished` in `test/e2e`, and `TestExportIsAPrefixOfTheRealTimeOrder` in `internal/admin/backup`.
