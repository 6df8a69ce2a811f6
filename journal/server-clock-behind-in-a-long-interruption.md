# A restore to a time without cuts had later commits if a server's clock was behind

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** A server's clock was 20 s behind, and `TIME` was 25 s before the end of an interruption of the continuous backup. `export --as-of TIME` succeeded with 338 objects instead of 149. The manual promised an error.
- **Cause.** Without cuts, only the servers' times order commits against `TIME`. The replay ends at the first later transaction, so it [compares the clocks](time-that-the-backup-clock-skipped.md) only if the whole interruption is dated before `TIME`.
- **Failed attempt.** The replay always read on to the first transaction after the next cut, and compared the clocks there. That detects this case, but a damaged file after the selected state then fails the restore (`TestExtendedTimeNeedsNoFileAfterItsEnd`).
  It also refuses every time of the interruption, even if the wrong clock is the backup's and the state is right. An idle period after the cut would still hide the offset.
- **Fix.** A separate check compares each commit after the interruption with the cut before it. If all of the first 9 s of them are dated over 9 s earlier, the command fails. One commit is not enough, because an outage can delay it.
  `--server-clock-lag` says which clock was right, and corrects the servers' times. An unreadable file in that sample is reported, and does not fail the restore.
- **Cost.** A time without cuts reads up to 200 more files. If the backup's clock is ahead, or the only commits of the sample were delayed, that time needs `--server-clock-lag 0s`.
- **No fix exists** for a lag that the archive does not show. Take an interruption from second 10 to 55 with one commit. In one history it is received at second 20, on a right clock. In the other it is received at second 40, on a clock that is 20 s behind
  and is corrected at second 50. The archives are equal, but the state of second 30 has the commit in only the first. Only refusing every time without cuts would avoid that. The command prints that such a state depends on the servers' clocks.
- **Also not detected:** a lag of up to 9 s, one that some server in the sample does not share, and one after which 200 files have no commit.
- **Tests.** `TestServerClockThatIsBehindAddsNoCommitsInALongInterruption`, `TestServerClockLagSelectsTheStateOfAnAmbiguousTime` and `TestDelayedCommitsAfterAnInterruptionAreNoClockLag`.
  `TestServerClockThatIsBehindOnlyWithinAnInterruptionAddsNoCommits` is expected to fail.
