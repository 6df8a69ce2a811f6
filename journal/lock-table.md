# The lock table, a write skew and a stale absent read

## The write skew

A transaction that had read a hot object's prepared body skipped every lock on that object whose vote preceded
that write. The argument was "the writer waited for them, and we follow the writer". But a write of the body does
not conflict with an add, so the writer had not waited for adds. A counter read then passed beside an undecided
add. `TestDependentVoteWaitsForUndecidedAdd` fails on 141b739.

| option | verdict |
|---|---|
| Forbid dependent votes for parts that read a counter | Leaves the wrong rule in place: the part would still wait for the add regardless of age, which can deadlock. |
| Skip only the locks that write the body | Chosen. It is exactly what the argument proves. |

The rule lived in a function that needed a whole leader to run. It is now in `locktable`, which knows no values.
Its conflict matrix is tested against an oracle (two accesses conflict if and only if they do not commute), and
every sequence of up to four parts on one object is checked against the table's invariant.

A wrong guess on the way: counting only write-write conflicts towards an object's heat. Writers that views block
then never queued, and `TestWideViewsAndWritersDoNotStarveEachOther` went from 2.4 to 4.3 attempts per transaction.

## The stale absent read

An absent key's version was the vote index of its bucket's *last shown* deletion. A new leader shows inherited
deletions again, and so restored a version that a reader already had. The version is now a maximum, and starts at
the leader's first index. `spec/absence` finds the old rule as a mutation.

The rest of a leader's memory, read for the same fault:

| state | after a failover | why that is safe |
|---|---|---|
| Shown bodies | Lost; their locks are rebuilt | A validation waits for the lock, and then sees the same version. |
| Shown counters | Shown again, in any order | The version is a sum over the set of adds, and a validation waits for all inherited ones. |
| Keys written since a scan | Lost | A scan names its leader's first index. |
| Recent writes, for atomic reads | Lost | Nothing counts as unchanged from before the new leader's first write or read. |
| Prepared values handed over | Their index may be reused | The read names the ballot. |
| Acknowledgements | Lost | Every inherited record counts as unacknowledged. |
| Whether a dependent vote was reported | Lost | It counts as reported, so a probe cannot abort it. |
| Reservations, heat, subscriptions | Lost | Advisory. |

## Why the simulator and the audit missed both

Each workload had its own keys. No object had both a hot body and counters, so the first could not occur. The
second needs two keys in one of 512 buckets, which the few deleted keys of a run almost never were. The audit
deleted nothing. The dependency model had no counters, and S7 had no model.
