# Outcome records outlived their retention beside an idle shard

**Found by** the simulator, with seed 93282 at 5c29b97, the only failure in 4,000 seeds.

**Symptom.** Every replica of a shard kept two outcome records for good. No answer was wrong.

**Cause.** Their deletion waited for another shard's resolved watermark (S5), which a replica raised only when it applied an entry. The leader and the server that its stale route named had both
been cut off, and had caught up by checkpoint. That shard stayed idle, so both kept an old watermark until its next entry.

**Fix.** An install raises the watermark as applying the checkpoint's last entry would. The seed passes, and there is no cost.

**Test.** `TestReplicaReportsTheWatermarkOfAnInstalledCheckpoint` fails with each of 50 seeds without the fix, and with none with it.
