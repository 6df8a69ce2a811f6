# The list showed a suspension before shards enforced it

- **Found by** a model-run test of the upgrade to cluster version 4.
- **Symptom.** For about 0.1 s, an index still answered as it had before the upgrade, although `index list` had its replacement and the warning that it answers no query.
- **Cause.** One write of the registry suspends the index and declares its replacement. The list showed both at once, and shards learn of them with the next catalog.
- **Fix.** The warning says so only once every shard has that catalog, which is the rule for the listed states. The index answers for as long as before.
- **Not changed.** The replacement is listed at once. That is true, and an index also answers beside an operator's replacement. To hide it would fail a command that waits for it.
- **Test.** `TestListShowsASuspensionOnlyOnceShardsEnforceIt`. It first took a listed replacement for the suspension. Now it checks the warning, also between the catalog's publication and its installation.
