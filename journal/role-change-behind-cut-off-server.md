# `role delete` failed on every run while the first server of `--address` was cut off

- **Found by** an independent test of the [fix for delayed commands](delayed-operator-commands.md), on real processes.
- **Symptom.** The command reported a lost response and a concurrent command, although there was neither. Concurrent `role set` commands failed in the same way if the first server was down.
  `drain` and `undrain` share the code. `changes enable` failed whenever its client had chosen the cut-off server.
- **Cause.** The command took the count of changes from the first server's stale layout. That server's failure then counted as a copy that may have been applied, so the command did not retry with the current count.
  The client behind `changes enable` and `disable` tried no second server.
- **Fix.** The command first reads the layout from shard 0, which has no effect and can be repeated at any server. The change goes first to the server that answered.
- **Rejected.** Treating "unavailable" as proof that nothing was applied: the transaction may still commit.
- **Cost.** One read of shard 0 for each command, and the field `AdminRequest.is_linearizable`, which older releases ignore.
- **Test.** `TestCommandsSucceedWhileFirstServerIsCutOff` in `test/e2e`.
