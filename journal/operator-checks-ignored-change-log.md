# The operator's checks ignored gaps of the change log

**Found by** reading the change feed's code. Three real servers with a change log of 500 MB reproduced it: three disks were replaced in turn, each after `/healthz` had succeeded, and
the first change was lost. With the fix, `/healthz` took 3 to 4 s instead of 1 to 2 s, and the change was kept.

**Symptom.** A rebuilt server passed `/healthz` once it voted, while it was still copying its change log. `can-stop`, `/restartz`, `cluster wait` and `cluster forget` did not look at
that either. An operator who replaced disks in turn, as the runbook says, could erase the last copy of a change, and readers then got "cursor expired". A drain already waited.

**Cause.** The checks predate the feed, and only `status` and the drain had been extended.

**Fix.** `/healthz` fails until the process has had a complete, saved change log once. `can-stop` and `/restartz` require another current voter with one for each shard. `forget` requires
that too, unless a shard has no leader and may be waiting for it. `cluster wait` returns once no replica is copying.

A gap used to stay open while any server was down, even if the replicas had dropped those changes for their size. That would now block `/healthz`, so a search no longer waits for
a suspected server once a replica says that its retention has passed the gap.

**Rejected.** Failing `/healthz` for every gap: a rebuild gives most servers one at once, and Kubernetes would remove them all from the service.

**Tests.** `TestOperatorChecksWaitForTheChangeLog`, `TestRebalancingFinishesOnceChangesAreCopied` and `TestGapBeyondTheRetentionEndsWhileAServerIsDown`.

**Cost.** With the feed enabled, a rolling restart or a disk replacement waits for the copying. If only a server that is down can have a change, the checks fail until it runs again, with an empty
data directory if need be, or until the change expires. `ReplicaStatus` and `ChangeCopyResponse` each have a new optional field.
