# A drain on a machine without spare CPU

**Found by** the project's own experiment in [rebalancing](rebalancing.md#a-drain-that-does-not-finish), repeated: 14 servers, a benchmark at 3,000 txn/s and 20 busy loops on one
core, draining 6 servers. Each figure is from one run, on a shared machine.

With 256 shards the drain finished in 103 s. With 1,024 it was stopped after 420 s, when the replicas left had fallen from 2,117 to about 1,500. Shard 0 often
changed its leader, but each controller continued the stored plan. No server panicked.

**Bug.** While there was no controller or no plan, the progress said "0 replicas left to move", which made the drain look stalled. It now omits the figure
(`TestProgressWithoutAPlanDoesNotSayThatNothingIsLeft`).

Two clones that start within 50 ms of each other were also tried again on real processes. Exactly one exited in each of 40 trials.
