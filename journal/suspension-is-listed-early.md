# The list shows a suspension before shards enforce it (open)

- **Found by** a model-run test of the upgrade to cluster version 4.
- **Symptom.** For about 0.1 s, an index still answered as it had before the upgrade, although `index list` had its replacement and the warning that it answers no query.
- **Cause.** One write of the registry suspends the index and declares its replacement. The list shows both at once, and shards learn of them with the next catalog.
- **Options.** None was built. The migration could declare the replacement, and the list give the warning, only once that catalog is installed. The index would answer for just as long.
- **Test.** `TestListShowsASuspensionOnlyOnceShardsEnforceIt` is expected to fail.
