# Small bugs of imports, revocations and upgrades (open)

Models found these in reviews and tests. Those in the table have a test that is expected to fail, and no fix was built.

| bug | cause | what a fix needs | test |
|---|---|---|---|
| An import causes denied requests if its objects refer to others beyond its rights. | It tries to read and set the groups of the referents, and ignores the denial. | The client would have to know its rights. | `TestImportWithinItsRightsCausesNoDeniedRequest` |
| A data directory of 141b739 is migrated if no member answers. | Unreachable members look like the stopped ones of an offline upgrade. | The members would have to confirm each other's binaries first. | `TestDirectoryOfVersion1IsNotMigratedWhileItsMembersAreUnreachable` |

A second look found no small, exact fix for either. A client learns its rights from no message, and the denials are true. For the directory, a wait for one other
member would still migrate two servers that are cut off together. A wait for all would stop the offline upgrade of a cluster with a failed server.

## Fixed: an import that swapped unique values through a deletion

With 2,200 objects on 16 shards, three of three runs were refused. A deferred deletion shares its transaction with the row that creates the object again, so it frees no value.
To delete first was rejected: a refused import would leave objects deleted. Instead, once no single key can be written, the loader adds the key that a violation names to the
refused transaction, until that commits. That also imports a plain swap across batches.

**Cost.** Only an import that was refused before gets there. An exchange of n keys takes n sequential transactions, and must fit one batch. 1,100 swaps took under 8 s on a busy machine.
Tests: `TestImportSwapsUniqueValuesThroughADeletion` and `TestImportRotatesUniqueValuesUnlessOneIsADuplicate`.

**Still open.** A model-run test found that a shuffle of 3,000 values is refused as a duplicate, after 10.9 s instead of 0.3 s. A larger batch would only move that limit, and its time grows
with the square of the keys, so no fix was built. `TestImportRotatesUniqueValuesOfMoreThanOneBatch` is expected to fail.

## Fixed: only the log named what blocks an upgrade

The controller logged the error, and retried. Its status now has the last one, in a field that older programs ignore, and `status` prints it after the cluster version.
Tests: `TestStatusNamesTheCauseOfABlockedMigration` and `TestClusterVersionNamesTheObstacleOfAnUpgrade`.
