# A restore to a time that the backup's clock had skipped lacked commits

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** The clock of `backup --continuous` jumped ahead by an hour. `--as-of` a real time in that period gave the state at its start, 47 objects instead of at least 280, and claimed to have the later commits.
- **Cause.** Where cuts are missing, the state extends by the servers' times. The replay read only up to the next cut, whose time on the writer's clock follows the requested one. After a jump, that cut is a second later.
- **Fix.** The replay reads on until it meets a later transaction, a gap in the files, or the archive's end. It stops there, so a damaged later file does no harm.
- **Rejected.** Refusing such a time: the archive has the commits, and their times are right.
- **Cost.** If no commit follows the time, the replay reads all later files, which are empty.
- **Tests.** `TestTimeThatTheClockSkippedHasAllEarlierCommits` and `TestExtendedTimeNeedsNoFileAfterItsEnd`.
