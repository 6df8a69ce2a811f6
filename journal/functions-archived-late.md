# A restored time had older functions than objects

**Found by** an independent test of the operator's tools.

**Showed as** a function that `restore --as-of TIME` brought back, although it was removed 19 s before `TIME`, while the continuous backup was not running.

**Cause.** A file of functions was dated by its upload. Objects can be restored to a time without an upload, because the change feed has them.

**Fix.** The file's name has the time of the last deployment or removal, and a state that extends past its cut uses the file if that time precedes `TIME`.
While the archive is unreachable, the writer queues each state of the functions with its cut.

**A second case,** found by reading: if the functions changed both before and after `TIME` while the command was not running, the restore silently had those from before the interruption.
Servers keep only the current version of each function, so the archive cannot have the state in between. But each change raises the highest version by 1, so the archive shows that there were several.
The restore now fails if the last of them follows `TIME`. `--allow-earlier-functions` restores the objects anyway. An export has no functions, and is not affected.

**Limit.** The check needs the file of functions that the writer stores when it starts again (`TestRestoreIsRefusedBeforeARestartedWriterHasArchivedTheFunctions`, expected to fail). Two concurrent changes can share a version, and then count as one.

**Cost.** The writer holds the queued modules in memory. A restore also fails if all of several changes followed `TIME`, which the archive cannot tell.

**Test.** `TestRestoreHasTheFunctionsOfATimeThatWasArchivedLate` in `test/e2e`, and `TestFunctionsThatChangedBeforeAndAfterATimeWithoutCutsAreRefused`.
