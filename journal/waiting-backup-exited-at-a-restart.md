# A standby's waiting backup exited when its servers restarted

**Found by** a model-run test of the operator's tools.

**Showed as** a promoted site without a backup: `backup --continuous` had exited with 1 while it waited.

**Cause.** It repeated its connection only after a refusal, and not if no server answered.

**Fix.** After the first refusal it also repeats while the cluster is unavailable. Before that it still fails, so a wrong address is reported at once.

**Test.** `TestWaitingBackupOutlastsARestartOfTheStandby`. **Cost.** None.
