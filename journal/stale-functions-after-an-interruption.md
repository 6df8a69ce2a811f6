# A restore to the first seconds after an interruption had outdated functions

- **Found by** an independent test of the operator's tools.
- **Symptom.** A function was removed 20 s before the continuous backup resumed. A restore to one of the first new cuts brought it back.
- **Cause.** Cuts resume before the functions are archived. Only a time without cuts used a file of functions that was archived later.
- **Fix.** A cut between an interruption and the next file of functions uses that file, if its last change precedes the cut.
  If there were several changes and the last follows the cut, the restore needs `--allow-earlier-functions`.
- **Rejected.** Doing so for every cut, because a lagging server clock would then give any restore later functions.
- **Limit.** The interruption must exceed 9 s, and the file must follow its end within 60 s. Otherwise the functions apply from the file's own time.
  A test of the fix reached the second limit with a link that returned for one cut.
- **Cost.** The functions of those few cuts depend on the clocks' agreement. If the servers' are behind the backup's, they can be those of the next file.
- **Test.** `TestCutsAfterAnInterruptionHaveTheFunctionsThatChangedDuringIt`. `TestCutAfterAShortInterruptionHasTheFunctionsThatChangedDuringIt` and `TestCutBetweenTwoInterruptionsHasTheFunctionsThatChangedInTheFirst` are expected to fail.
