# `cluster forget` removed a running server after a rolled-back `--advertise`

**Found by** an independent test of the membership fixes, on real processes.

**Symptom.** The command accepted a server that `status` showed as ready.

**Cause.** Since [an earlier fix](forget-missed-a-new-address.md) it called only the declared address, which peers keep after a rollback.

**Fix.** It calls both addresses concurrently, and takes the server's own answer.

**Test.** `TestForgetRefusesARunningServerWithAnObsoleteDeclaredAddress`.
