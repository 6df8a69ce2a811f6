# Unchosen entries and snapshots had limits that ignored `--memory`

**Found by** a model-run review of the code.

**Cause.** A leader took 32 MiB of unchosen entries for each of its shards. Backups and exports could each hold 256 MiB of commits.

**Unchosen entries.** A single sum for the server would let a shard whose followers hang stop the writes of all others. A fixed part per shard would be 128 KiB by default, too little for one busy shard.
So each shard has its equal part of a sixteenth of `--memory`, and what exceeds those parts shares that limit once more. It is at least 32 MiB, the former limit of one shard. Small entries stay within
the equal part, and so touch no counter that the executors share.

A shard below its part still takes one entry of any size, which only the limits on requests in progress bound. A delta counts with its logged size.

**Snapshots** keep their 256 MiB on a small server: [a lower limit made backups fail](starting-backup-exceeds-a-small-memory-limit.md).

**Tests.** `TestUnchosenEntriesOfAllShardsShareALimit`: 3.3 MB without the limit, against a bound of 1 MB, and every write still commits. `TestLargestSnapshotEndsAtTheMemoryLimit`.

**Cost.** None that `bench regional` shows, alternately on four cores of a busy machine: 5,333, 5,787 and 6,305 a second before, and 5,727, 5,318 and 6,456 after.

**A suspected cost for large commits was noise.** A model-run test had 258, 203 and 310 commits against 340, 375 and 365 before: 900 KB each, from 64 workers for 25 s, on three servers with 256 MiB and 100 ms of latency.
More alternating runs on a busy machine did not confirm it:

| program | commits | mean |
|---|---|--:|
| Before these limits and the shares of memory | 344, 277, 276, 282, 314, 305, 292, 192, 312, 302, 315 | 292 |
| With them | 361, 266, 272, 346, 286, 250, 298, 262 | 293 |
| The build of that test | 267, 359, 310 | 312 |
| With them, except the limit of unchosen entries | 316, 348 | 332 |
