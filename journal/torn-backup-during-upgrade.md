# A released `backup` had half transactions during the upgrade

**Found by** an independent test of the upgrade, in 10 of 12 backups.

**Showed as** a backup that exited with 0 and restored, but whose transfers did not sum to 0.

**Cause.** A server of the released binary forwards that release's steps of a snapshot. An upgraded leader took every unknown step for
`READ_CHANGES` and answered with success, so the program used pins of different instants. Steps were checked only in requests from clients.

**Fix.** Leaders refuse unknown steps. In the tester's script, 0 of 6 backups then succeed.

**Cost.** No backup is possible while servers of both releases lead shards.

**Test.** `TestRollingUpgradeAndRollbackUnderLoad` in `test/e2e`.
