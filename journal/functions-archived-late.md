# A restored time had older functions than objects

**Found by** an independent test of the operator's tools.

**Showed as** a function that `restore --as-of TIME` brought back, although it was removed 19 s before `TIME`, while the continuous backup was not running.

**Cause.** A file of functions was dated by its upload. Objects can be restored to a time without an upload, because the change feed has them.

**Fix.** The file's name has the time of the last deployment or removal, and a state that extends past its cut uses the file if that time precedes `TIME`.
While the archive is unreachable, the writer queues each state of the functions with its cut.

**Limit.** If the functions changed both before and after `TIME` while the command was not running, the restore has those from before the interruption.
Servers keep only the current version of each function, so the archive cannot have the state in between.

**Cost.** The writer holds the queued modules in memory.

**Test.** `TestRestoreHasTheFunctionsOfATimeThatWasArchivedLate` in `test/e2e`.
