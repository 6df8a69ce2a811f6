# Rebalancing stayed blocked after the faults had ended

**Found by** the simulator, with seed 93817 at 20eb9ec, one of two failures in 100,000 seeds.

**Symptom.** More than 3 minutes after the last fault, 10 shards were still degraded, and the controller rarely moved a replica. The trace has 1,272 transfers, most between healthy servers.

**Cause.** A follower discards entries while its unsynced log or its cache is full, and the leader sends them again. But a leader above its limit on retained log kept only the entries that
it had not *sent* yet. One discarded entry therefore cost a checkpoint of the whole shard. Each transfer retains its shard's log, which kept the server above the limit, so it dropped its other shards' entries
at once, and their followers needed transfers too. That lasted as long as the load. The seed's limits are 2 KiB for both logs; the same state was not seen on real servers.

**Fix.** A leader also keeps the entries that a live follower has not *acknowledged*. With the fix switched on 6, 20, 60 or 150 s into the seed's original run, each run finished its rebalancing and passed.

**Wrong guess.** That a transfer took so long that the entries after its checkpoint were dropped. Those were already retained.

**Cost.** A server may retain a quarter more log, which is a 64th of `--memory`. A follower that is further behind, or behind at an election, may still need a checkpoint.

With the simulator's small limits, that reserve was 256 KiB, one `Accept`. The test's backlog exceeded it with about 1% of the seeds, and an unrelated change of the schedule made seed 2 one of them.
The minimum is now 512 KiB. Real servers are unaffected: 64 MiB of `--memory` already gives 1 MiB.

**Test.** `TestFollowerThatDiscardsEntriesNeedsNoCheckpoint` fails with each of 100 seeds without the fix, and with none with it.
