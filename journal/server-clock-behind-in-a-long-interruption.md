# A restore to a time without cuts has later commits if a server's clock was behind (open)

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** A server's clock was 20 s behind, and `TIME` was 25 s before the end of an interruption of the continuous backup. `export --as-of TIME` succeeded with 338 objects instead of 149. The manual promised an error.
- **Cause.** Without cuts, only the servers' times order commits against `TIME`. The replay ends at the first later transaction, so it [compares the clocks](time-that-the-backup-clock-skipped.md) only if the whole interruption is dated before `TIME`.
- **Failed attempt.** The replay always read on to the first transaction after the next cut, and compared the clocks there. That detects this case, but a damaged file after the selected state then fails the restore (`TestExtendedTimeNeedsNoFileAfterItsEnd`).
  It also refuses every time of the interruption, even if the wrong clock is the backup's and the state is right. An idle period after the cut would still hide the offset.
- **State.** Not fixed. The manual says exactly when the error occurs. A fix needs an option by which the operator says which clock was right.
- **Test.** `TestServerClockThatIsBehindAddsNoCommitsInALongInterruption`, expected to fail.
