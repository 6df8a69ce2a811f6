# Small bugs of imports, revocations and upgrades (open)

Models found these in reviews and tests. Each has a test that is expected to fail. No fix was built.

| bug | cause | what a fix needs | test |
|---|---|---|---|
| An import that swaps unique values through a deletion is refused. With 2,200 objects on 16 shards, three of three runs were. | A deferred deletion shares its transaction with the row that creates the object again, so it frees no value. | Deleting first, after which a refused import would leave objects deleted. | `TestImportSwapsUniqueValuesThroughADeletion` |
| An import causes denied requests if its objects refer to others beyond its rights. | It tries to read and set the groups of the referents, and ignores the denial. | The client would have to know its rights. | `TestImportWithinItsRightsCausesNoDeniedRequest` |
| A data directory of 141b739 is migrated if no member answers. | Unreachable members look like the stopped ones of an offline upgrade. | The members would have to confirm each other's binaries first. | `TestDirectoryOfVersion1IsNotMigratedWhileItsMembersAreUnreachable` |
| Only the log says that too much metadata blocks an upgrade. | The controller logs the error, and retries. | A field in the controller's status. | `TestStatusNamesTheCauseOfABlockedMigration` |
