# One expired certificate stops replacements and drains (open)

**Found by** a model-run test of a new user's first week.

**Shows as** a drain that hangs, and a dead server that is not replaced, while the certificate of the leader of shard 0 is expired. Its `/healthz`
succeeds, and `status` calls it down.

**Cause.** Links between servers outlast an expiry on purpose, so the server keeps leading. But its controller commits a layout through new
connections, which all fail, and only retries.

**Next idea,** not attempted: such a server gives up its leadership and fails `/healthz`, unless the others' certificates have expired too, which is
likely if they were issued together. Or the controller uses the existing links.

**Test.** `TestServerWithAnExpiredCertificateIsNotReady` shows only the health check. A test of the drain would pass after any election.
