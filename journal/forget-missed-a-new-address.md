# `cluster forget` missed a server that ran at a new address

**Found by** an independent test of the membership fixes, as a lead.

**Symptom.** While shard 0 was down, a request to forget a running server was accepted, although the command refuses a server that answers.

**Cause.** The layout records a new address only through shard 0. The links used the address that the server had declared, but the command called the layout's.

**Fix.** Its calls use the declared address too. `qgraph status` still shows the server as unreachable until shard 0 returns.

**Test.** `TestForgetRefusesAServerAtAnAddressThatTheLayoutLacks`.
