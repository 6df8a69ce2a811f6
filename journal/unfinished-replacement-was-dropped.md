# A restore or promotion dropped an unfinished replacement of an index

**Found by** model-run tests of the standby and of a new user's first week.

**Showed as** the former definition in force for good, without a warning, although `index create --replace` had been acknowledged. An
expiry that had been raised from 1 s to 720 h deleted new objects.

**Cause.** Backups, states of an archive and promotions copied only the declared indexes, which exclude replacements.

**Fix.** A backup lists the replacements in a field of their own, and a restore builds them after the indexes. A promotion declares them,
and the cluster builds them while it serves. In both, the former index stays until its replacement is ready, or if that fails. A restored
replacement has a paused expiry, even if the former index had none.

Restoring only the replacement would leave no index if its build fails. Listing it among the indexes would make the released `restore`
fail on the repeated name; it ignores the new field.

**Stays.** A backup that an earlier release has written lacks the replacement.

**Cost.** A restore builds both indexes.

**Tests.** `TestRestoreCompletesAnUnfinishedReplacement`, `TestPromotionContinuesAnUnfinishedReplacement` and
`TestRestoredReplacementTakesOverWithAPausedExpiry`.
