# An import advised a `--type` that it then refused

- **Found by** an independent test of the operator's tools.
- **Symptom.** `1e+05` could not be imported from an ignored field of the key template or group, or from a member of the object `refs`.
- **Cause.** `--type` refused every ignored field, and the members of `refs` did not consult the schema.
- **Fix.** An ignored field takes a key's types if the template or group reads it.
- **Undone.** Applying `--type ref:LABEL` within `refs` hid a misspelt label, and silently turned `"007"` into `7`. So that advice is still wrong: quote the number in the file.
  It is wrong for a `--counter-field` of the key template too.
- **Test.** `TestAdvisedTypeImportsTheRow`. `TestAdvisedTypeAppliesToRefsAndCounters` is expected to fail.
