# A restore to a time in an outage was refused for later changes of the functions

- **Found by** an independent test of the [check for unknown functions](functions-archived-late.md), on real processes.
- **Symptom.** The cluster was down for 13 s while the continuous backup ran. Two functions were removed 25 s later, and `restore --as-of` refused a time in the outage.
- **Cause.** The check takes a file of functions within 60 files of changes after an interruption for the first one of a restarted writer. A writer that kept running left no record that the functions were unchanged.
- **Fix.** The writer archives the functions again after over 6 s without a cut, as it does when it starts. The check is unchanged, because a shorter limit would restore wrong functions after a slow start.
- **Cost.** One copy of the modules per outage. Several changes before the next poll, which is within 5 s of the outage's end, still cause a refusal.
- **Test.** `TestUnchangedFunctionsAreArchivedOnceAfterAnOutage`.
