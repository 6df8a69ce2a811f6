# The runbook's repair imported the feed's previous values

**Found by** a model-run test of the operator's tools.

**Showed as** repaired shipments with the value `{"previous":...,"value":"..."}`, and exit status 0, on a cluster with
`changes enable --previous-values`.

**Cause.** The script deleted the members of a change that it knew, and `previous` was added later. The importer makes every unknown
member a part of the value. For the same reason it misread other lines that qgraph prints: a deletion became the value
`{"deleted":true}`, and an add, a watched counter or the output of `get --with-version` replaced the value too.

**Fix.** The script selects the members that it needs. The importer refuses a row that has one of those printed forms and no other
data field, and names the flags that resolve it.

Reading such rows as changes was rejected. `{"key":"a","deleted":true}` is also a plausible row of someone's data, where a guess would
delete an object, and an import that applied adds could no longer be repeated.

**Cost.** A file of a user's own with exactly such rows now needs a `--type`. Each data field costs one comparison of its name.

**Tests.** `TestRunbookRepairsDamagedObjects` now runs with previous values, a schema, a unique index, references, and binary, empty,
deleted and absent objects. `TestPrintedChangesAndVersionsDoNotBecomeValues`.

**A second fault in the script,** found by a model-run test of this fix. It appended every retained write before T to the export, not only those after the export's cursor. If the feed had once excluded a key,
an old write overrode the export's right value, or deleted the object. The script now selects by that cursor, and the test has such a key.
