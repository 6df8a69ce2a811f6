# After a power cut, a running majority is not enough

**Found by** an independent reading of the promises. **Open: no fix exists within the fault bound.**

**Shows as** a shard without a leader while three of its five servers run, if all three have crashed since they last voted together.

**Why it cannot be fixed.** Take two histories with servers A to E.

1. D and E go down. A, B and C lose power, and start again with all their data.
2. C, D and E acknowledge a commit while A and B are cut off. Then D and E go down, A, B and C lose power, and C starts on a copy of its disk from before that commit.

Only one server has lost disk state in the second, which the bound allows. A, B and C have the same disks and hear the same messages in both. If they serve in the
first they serve in the second, and undo an acknowledged commit. Only trusting every disk would tell them apart, and old disks are a promised case.
An operator who knows more says so with `qgraph cluster forget`.

**Test.** `TestMajorityCommitsAfterAPowerCutWhileTwoServersStayDown` in the simulator, marked as expected to fail.
