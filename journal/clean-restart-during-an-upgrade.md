# A clean restart during an upgrade loses the vote

**Found by** an independent test of the upgrade from 141b739.

**Symptom.** With two of five servers down, SIGTERM and a restart of a third leave its shards without a leader until the other two return or are forgotten. `cluster can-stop` refuses that stop.

**Cause.** A [stop record](clean-restart.md) needs cluster version 2. Until then a restart counts as a crash, as in 141b739.

**Why it is not fixed.** A process of 141b739 writes no record and grants none, so no fix exists if it is the one that stops or a needed grantor. Writing records at version 1 would help
only if all three running servers were upgraded. A claim that waits for an old grantor would also be carried into the server's later records. That was not tried.

**Test.** `TestCleanRestartDuringAnUpgradeWithTwoServersDown`, expected to fail.

**Since then.** Servers no longer run beside those of 141b739, so the case and its test are gone.
