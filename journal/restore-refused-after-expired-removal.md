# A restore was refused once the file of a function's removal had expired

- **Found by** an independent test of the [check for unknown functions](functions-archived-late.md), on real processes.
- **Symptom.** The last change of the functions was a removal, and `--keep` had deleted its file. One later change in an interruption then counted as two, and `restore --as-of` failed.
- **Cause.** Without an earlier file of functions, the check takes the version from the full backup, which omits removals.
- **Fix.** Retention keeps the last expired file of functions. The check is unchanged.
- **Cost.** One more file in the archive. An archive that has already lost the file still needs `--allow-earlier-functions`.
- **Test.** `TestExpiryKeepsTheVersionOfTheLastRemoval`.
