# The generator no longer found the restored absence version

- **Found by** a review of the simulator, which planted that bug again: 24 minutes of CPU found nothing.
- **Cause.** Few seeds combined deletions, wide reads and a failover with an undecided deletion.
- **Fix.** Some seeds now draw that mix. With the bug planted, `TestSeeds` failed at seeds 255 and 999.
- **Test.** `TestGeneratedLoadAroundStalledDeletions`, which failed with 8 of 100 seeds.
