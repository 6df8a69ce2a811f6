# Deleted values stayed in the registry of indexes

- **Found by** a model-run test.
- **Symptom.** An object violated a new schema, or failed an index's build, and was deleted. After 12 erasures its value was still in the servers' files, and `schema list` and `index list` printed it.
- **Cause.** The registry stored the error messages, which quoted the value.
- **Options.** To drop a finding when its object changes would make each write read the registry.
- **Fix.** An index's error names the object, the field and the cause, and never the value. A schema's stored finding has the keyword, and a path in which each index and each name that the schema does not declare is `*`. At cluster version 4, the repeated check replaces the findings of 65449ab, and the value is cut from its index errors.
- **Cost.** The value and the exact path need `qgraph schema check`. The objects' keys stay listed.
- **Tests.** `TestSummaryHasNoPartOfTheValue` and `TestErrorOfAFailedBuildKeepsNoValue`.
