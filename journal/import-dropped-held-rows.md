# `import` dropped the rows that it had held back

- **Found by** an independent test of the operator's tools.
- **Symptom.** The field of a flag first appeared in a bad or duplicate last row. None of the 100 earlier rows was stored, and with a duplicate the exit status was 0.
- **Cause.** Rows are held back until every flag's field has appeared, and only a later imported row released them.
- **Fix.** The end of the input releases them too, and so does a fatal error.
- **Cost.** None.
- **Test.** `TestHeldRowsAreImportedIfAFieldFirstAppearsInASkippedRow`.
