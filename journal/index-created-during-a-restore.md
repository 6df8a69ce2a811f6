# A restore missed an index that was created as it began

**Found by** a review of the restore's steps.

**Showed as** a restore that succeeded on a cluster with a foreign index. Such an index can refuse the backup's objects or, if it expires objects, delete them.

**Cause.** Only the first check, before clients are blocked, looked for indexes, and a run that continued an interrupted one skipped that check.
A request that a server had admitted could also commit later, because servers change indexes in maintenance sessions.

**Fix.** After it has blocked clients, the restore raises the registry's change count, which [invalidates requests in flight](delayed-index-requests.md), and checks again.
If there is an index, it fails and the cluster serves again.

**Cost.** Two more transactions per restore.

**Tests.** `TestRestoreReopensAClusterThatGotAnIndexAfterItsFirstCheck` and `TestIndexRequestFromBeforeARestoreHasNoEffectDuringIt` in `internal/admin/backup`.
