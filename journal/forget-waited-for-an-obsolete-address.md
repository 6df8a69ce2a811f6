# `cluster forget` waited five times for an obsolete address

**Found by** a reading of the code.

**Symptom.** If another server's obsolete address dropped packets, the request took 10 s, which is its whole timeout.

**Cause.** Since [an earlier fix](forget-called-an-obsolete-address.md), each of the request's five rounds called both addresses of that server, and waited 2 s for the obsolete one.

**Fix.** Once a server has reported its status at one address, the request no longer calls the other. It takes 2 s. A server that changes to that other address during a request counts as silent for it.

**Test.** `TestForgetWaitsOnceForAnObsoleteAddress`.
