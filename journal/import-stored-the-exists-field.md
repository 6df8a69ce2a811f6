# The import stored a field `exists` that the manual said deletes

**Found by** a model-run test of the operator's tools.

**Showed as** the value `{"value":"","exists":"false"}` where a CSV row should have deleted the object.

**Cause.** Only the exact JSON row that `watch --json` prints is a deletion. A rewrite of the manual listed `exists` as a general field.

**Fix.** The manual states the exact row again. Any other row whose only data field is `exists` is refused, and the error names both flags.
Making it a general field would have deleted the objects of users whose data has such a column.

**Cost.** Such data needs `--type exists=boolean`.

**Test.** `TestExistsFieldIsNoDataUnlessItHasAType`.

**Missed at first,** and found by a model-run test: `{"key":K,"exists":false,"version":3}` became a value. It is now refused like other
objects with a version (`TestPrintedChangesAndVersionsDoNotBecomeValues`).
