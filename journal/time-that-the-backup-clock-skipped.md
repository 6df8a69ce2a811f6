# A restore to a time that the backup's clock had skipped lacked commits

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** The clock of `backup --continuous` jumped ahead by an hour. `--as-of` a real time in that period gave the state at its start, 47 objects instead of at least 280, and claimed to have the later commits.
- **Cause.** Where cuts are missing, the state extends by the servers' times. The replay read only up to the next cut, whose time on the writer's clock follows the requested one. After a jump, that cut is a second later.
- **Failed attempt.** The replay read on until it met a later transaction. An independent test of that fix set a server's clock back by 10 minutes instead, and got 10 minutes of later commits.
- **Fix.** The archive cannot tell which clock was wrong. So if the first transaction after the next cut is dated before the requested time, and over 9 s before that cut, the command fails and gives a time for each case.
  It reads no further, so a damaged later file does no harm.
- **Limit.** If no commit follows that cut, nothing shows the disagreement, and the state is the archive's last. The replay then reads all later files, which are empty.
- **Tests.** `TestTimeThatTheClockSkippedIsRefusedWithItsReplacement`, `TestExtensionNeverPassesTheNextCut` and `TestExtendedTimeNeedsNoFileAfterItsEnd`.
