# `cluster forget` missed a server that ran at a new address

**Found by** an independent test of the membership fixes, as a lead.

**Symptom.** While shard 0 was down, a request to forget a running server was accepted, although the command refuses a server that answers.

**Cause.** The layout records a new address only through shard 0. The links used the address that the server had declared, but the command called the layout's.

**Fix.** Its calls use the declared address too. `qgraph status` had [the same mistake](status-missed-a-new-address.md).

**Second find.** An independent test of the operator's tools then moved the server that handles the request. That server knew only its peers' declared addresses, and called itself at its old one.
So it forgot itself on request, and with two of five servers lost it never had a majority. It now calls itself at its own address. The first test had a stub for the addresses.

**Tests.** `TestForgetRefusesAServerAtAnAddressThatTheLayoutLacks`, and `TestForgetWorksOnServersAtAddressesThatTheLayoutLacks` on real processes.
