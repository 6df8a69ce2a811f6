# An obsolete request to forget a server took effect

**Found by** an independent test of the fixes to `cluster forget`, on real processes.

**Symptom.** A request was deferred, its server returned, and the status showed no request. Much later that server was stopped for a restart, and was forgotten.

**Cause.** Each server dropped its own copy of the request, and only when it saw the server run. One that was down meanwhile proposed its copy when it started.

**Fix.** A server drops its deferred requests when it starts. It also drops one that another holder has dropped, which covers a pause or a partition.

**Cost.** The operator repeats the command if a holder restarts before it takes effect.

**Not covered.** If every holder is paused or partitioned while the server returns and stops again, the request survives. It is still checked, so no data is lost
(`TestSoleHolderDropsADeferredForgetAfterAPartition`, expected to fail). A fix needs each server to report when it last heard that one.

**Tests.** `TestRestartDropsADeferredForget`, `TestPartitionedServerDropsADeferredForgetThatAnotherHasDropped`.
