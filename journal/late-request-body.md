# A revoked token finished an open HTTP request

An independent test of the limits sent the headers of requests, revoked the token, and sent the bodies 20 s later. They read and wrote.
A later test of the functions found the same with a complete request that waits: a call with `Wait`, or a long poll of the change feed.

**Cause.** The credential was checked only with the header, and calls share a session that has no expiry.

**Fix.** Every call and watch checks its credential again once its body is decoded, and every 2 s while it runs, which also covers a long poll of the change feed. It costs a timer per call under TLS.

**Test.** `TestSecuredCluster/revocation_during_a_request` and `TestWaitingCallEndsAtItsRevocation`.
