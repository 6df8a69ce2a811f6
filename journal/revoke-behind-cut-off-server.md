# `certs revoke` was refused while the first server of `--address` was cut off

- **Found by** an independent test of the [fix for delayed commands](delayed-operator-commands.md), on real processes.
- **Symptom.** The healthy majority answered "a concurrent command has changed the revocation", although none ran.
- **Cause.** The command kept the stale generation of the cut-off server for all addresses.
- **Fix.** It keeps only a generation that [a majority has reserved](failed-unrevoke-undid-later-revoke.md). Any other goes to the server that gave it, so that the `revoke` takes effect there too.
- **Cost.** None beyond that of the reservation.
- **Test.** `TestCommandsSucceedWhileFirstServerIsCutOff` in `test/e2e`.
