# A server of b69ded6 gave a new index another meaning

**Found by** a model-run test. During the rolling upgrade, `index create --where '"legal hold" != true' --expire-after 720h` reached an old server, which took the quotes for part of the name. Its expiry deleted 10 of 10 objects on hold.

**Cause.** Only upgraded servers checked the definition against the cluster version.

| option | verdict |
|---|---|
| Clients refuse the definitions that encoding 0 reads differently | It needs the grammar in Go and in TypeScript. And `hold = null` or any time field parses alike, but means something else. |
| Clients create no index below cluster version 3 | Chosen. Declaring one that exists still succeeds, so applications start. |

`Welcome` has the version as of the connection's start. The list of indexes now has the current one, so a long-lived client is not refused after the rise.

**Cost.** No new index during an upgrade from b69ded6, as for roles and functions.

**Test.** `TestRollingUpgradeMigratesIndexes`, with b69ded6.
