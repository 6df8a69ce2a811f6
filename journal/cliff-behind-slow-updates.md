# Transactions wait for several slow updates

**Open.** Found by `qgraph bench mixed` ([performance cliffs](performance-cliffs.md#still-open)).

**How it shows.** Seed 247 has 19 clusters of objects, and an update that computes for 450 ms once a second. In simulation three other kinds have a p99 of 1.2 to 1.3 s,
which is 165 to 251% of their limits. Nothing fails.

Of the 11 seeds from 5000 to 5049 that had a cliff on real processes, the simulator shows one at a round trip of 1 ms (5045), and two at 2.5 ms (5042 and 5045).
The others were not diagnosed.

**Cause.** Probably the one that was found for this seed before: a transaction with two hot roots can meet a slow writer on each. It was not traced again, and no further fix was tried.

**Test.** `TestTransfersWaitForAtMostOneOfSeveralSlowUpdates`, expected to fail.
