# An import advised a `--type` that it then refused

- **Found by** an independent test of the operator's tools.
- **Symptom.** `1e+05` could not be imported from an ignored field of the key template or group, or from a member of the object `refs`.
- **Cause.** `--type` refused every ignored field, and the members of `refs` did not consult the schema.
- **Fix.** An ignored field takes a key's types if the template or group reads it. `--type ref:LABEL` also applies within the object `refs`.
- **Cost.** A CSV file with a column `refs` does not report a `--type ref:LABEL` whose label never occurs.
- **Test.** `TestAdvisedTypeImportsTheRow`.
