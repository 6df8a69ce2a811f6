# The status hid that a rollback was no longer possible

**Found by** a review of the upgrade, as a lead.

**Symptom.** The cluster version was 1, at which the runbook allows a rollback, but the old binary refused some data directories.

**Cause.** The rise first closes every directory to old binaries, and then changes the layout. If a server fails in between, it is repeated only once that server is ready or forgotten.

**Fix.** The steps cannot be atomic, and reopening a directory would race with a layout change whose outcome is unknown. So each server reports its directory's version, and `qgraph status` names those that are ahead of the cluster.

**Test.** `TestClusterVersionNamesTheDirectoriesThatCannotBeRolledBack`.
