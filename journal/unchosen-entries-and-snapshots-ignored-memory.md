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
