# A second run ended the retention of a wide attempt's record

**Found by** a model that [compared the specification with the code](weakened-promises.md#the-model-of-wide-attempts). Two scripts then reproduced it.

**Showed as** a key on a healthy shard that stayed unavailable. A client had sent a wide attempt twice, the first coordinator was slow, and the retaining shard then died.

**Cause.** A shard retains such a record until the coordinator's `Decide` arrives. The second run was refused, and its abort counted as that confirmation. The first coordinator later got *expired*, which stands for either outcome.

**Fix.** Only a `Decide` of the vote's own run confirms. A commit's record has its run. For an abort the leader keeps the run in memory, because storing it would make the replicas of two releases differ.

**Cost.** One table entry per unconfirmed abort of a wide attempt, until its record leaves memory. A new leader does not know those runs, so a late `Decide` no longer keeps an inherited abort out of storage. On four cores of a loaded machine, three alternating runs of `qgraph bench regional`, which has no wide attempts, committed 4,400 to 4,800 a second without the fix and 5,100 to 5,700 with it. So they show no cost, and the difference is probably noise.

**Tests.** `wide_second_run_commits.txt` and `wide_second_run_aborts.txt` in `internal/protocol/coordinator/testdata`.
