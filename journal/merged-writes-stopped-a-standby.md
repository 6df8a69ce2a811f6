# Two legal writes stopped a standby for good

**Found by** a model-run test of the operator's tools. 65449ab has the bug.

**Showed as** a follower that repeated "too large", and a `cluster promote --accept-loss` that failed likewise on every run. The primary had deleted an object with 27 MiB of index entries, and created it with other elements.

**Cause.** The standby merges the writes of a window. The merged one changed 42 MB of entries, where a transaction may change 32 MiB. It was already in the redo log, which a promotion completes.

**Fix.** The applier deletes such an object and creates it again, as it does with those that swap unique values. Each step fits, because one object's entries are limited to 32 MiB. A stuck standby recovers with the new `standby follow` or `cluster promote`.

**Cost.** None for other writes.

**Test.** `TestMergedWritesMayChangeMoreEntriesThanOneTransaction`.
