# An obsolete request to forget a server took effect

**Found by** an independent test of the fixes to `cluster forget`, on real processes.

**Symptom.** A request was deferred, its server returned, and the status showed no request. Much later that server was stopped for a restart, and was forgotten.

**Cause.** Each server dropped its own copy of the request, and only when it saw the server run. One that was down meanwhile proposed its copy when it started.

**Fix.** A server drops its deferred requests when it starts. It also drops one that another holder has dropped, which covers a pause or a partition.

**Cost.** The operator repeats the command if a holder restarts before it takes effect.

That missed a request whose holders were all cut off while the server returned and stopped again. Each status now has the cluster time of the last batch from every server,
and a holder drops a request that is more than a second older. The time is the sender's, because a server that resumes from a pause receives old batches.
The request still survives if every server that heard the return has restarted since. It is checked as usual, so no data is lost.

A review found that the first fix could drop a repeated command on all holders: one of them compared the new request with its record of who held the old one. Each request now has its own record.

**Tests.** `TestRestartDropsADeferredForget`, `TestPartitionedServerDropsADeferredForgetThatAnotherHasDropped`, `TestSoleHolderDropsADeferredForgetAfterAPartition`,
`TestRepeatedForgetOutlivesTheDropOfAnEarlierOne`.
