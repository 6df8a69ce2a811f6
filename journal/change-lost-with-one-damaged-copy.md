# A change of the feed is lost with one damaged copy (open)

**Found by** the simulator, with seed 29444 at 20eb9ec.

**Symptom.** With F=1, four servers crash and restart many times within 2.5 s, and one block of s1's change log is damaged at 1.21 s. At the end, s1, s2 and s4 all have
a gap for the first change of shard 4, and no server has a copy. They abandon the gap, and a reader gets "cursor expired" within the retention. So the loss is reported, not skipped.

**Cause.** Not established. A guess: s2 and s4 later installed checkpoints that passed the change before they had saved it, so that s1 had the only copy. The simulator's
bound counts the servers that lack changes when it injects the damage, and not those that come to lack them afterwards. No fix was tried.

**Test.** `TestChangeSurvivesOneDamagedCopyAmongRestarts`, expected to fail. It needs a scripted scenario, since any change of the protocol can alter the seed's run.
