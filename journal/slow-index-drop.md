# Dropping an index took eight times as many transactions as it needed

**Found by** the simulator's seed 35507: the builder still had work 30 s after the faults had stopped.

**Cause.** The first reading was a slow build. The trace shows drops: one scan and one commit of about 70 ms for each entry, because the seed drew pages of
one object. A build writes up to eight entries per object of a page in one transaction, but a drop deleted only one. No answer was wrong.

**Fix.** A drop's pages have as many entries as a build's transactions. The simulator's limit and page sizes are unchanged.

**Test.** `TestSeeds` with that seed. A seed replays only one version of the code, so this shows the bug at ac969c7 alone.
