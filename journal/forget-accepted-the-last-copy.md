# `cluster forget` accepted the only server with a shard's commits

**Found by** an independent test of the membership fixes, on real processes.

**Symptom.** After a drain, one replica was stale, one emptied and one down. `forget` of the third was accepted, and the shard was lost. `status` advised starting the drained server.

**Cause.** `IsConfigurationKnown` counted only silent servers as hiding a later configuration. The stale one, which lacked the named server, passed as current.

**Fix.** Beside a silent server, emptied and removed voters count too, so the request is deferred. `status` omits removed servers, and names the desired ones that are down.

**Cost.** While a shard has lost most of its disks, a `forget` of an unrelated server stays deferred.

**Tests.** `TestForgetNeedsAMajorityOfTheNewestConfiguration`, `TestStaleConfigurationAwaitsNoRemovedServer`.
