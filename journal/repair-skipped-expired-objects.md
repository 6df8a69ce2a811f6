# The runbook's repair silently left expired objects deleted

**Found by** a model-run test of the manual's recipes.

**Showed as** a repair that exited with 0, while an object whose time the damage had moved into the past stayed deleted.

**Cause.** The script repairs the objects that the faulty principal changed last. The expiry's deletion is a later change by a server.

**Fix.** The script prints each object that the principal changed and that it has not repaired, and the runbook says how to repair one.
Restoring them all would undo deletions and writes that were meant.

**Cost.** None.

**Test.** `TestRepairNamesAnObjectThatItsDamageMadeExpire` runs the runbook's text.
