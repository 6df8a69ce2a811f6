# The runbook's repair of damaged objects undid a legitimate write

**Found by** an independent test of the operator's tools, which ran the commands from the runbook.

**Showed as** the value before a write that was acknowledged 50 ms before the time of the damage.

**Cause.** The procedure used one time for the feed and for `export --as-of`, which selects the last cut before it.

**Fix.** The procedure applies the feed's writes before that time to the export. Extending every `--as-of` past its cut would have made it depend on the servers' wall clocks.

**A second case.** Its import fails, with an explicit error, if the damage has exchanged unique values: no order of separate transactions avoids a violation.
The runbook now says to drop the index meanwhile. That step has no automated test.

**Test.** `TestRunbookRepairsDamagedObjects` in `test/e2e`.
