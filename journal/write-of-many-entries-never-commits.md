# A write of very many index entries never commits (open)

**Found by** a model-run test of indexes and rights.

**Shows as** an update of 560,000 entries, within the limits, that runs 55 to 60 times until its deadline of 45 s. Other writes wait up to 2.8 s.

**Cause,** not traced on real servers: an attempt stalls event loops for long enough to cause the elections that abort it, as
[on starved cores](large-commit-on-starved-cores.md). The simulator agrees. Where it charges 16 ms per KiB sent, 4,000 entries cause 300
elections and miss the deadline. At 1 ms, they commit in the fourth run.

**Next idea,** not attempted: spread the work on a large vote over several ticks, or refuse it with `ErrTooLarge`, which would break writes that commit today.

**Test.** `TestWriteOfManyIndexEntriesCommitsOrIsRefused`.
