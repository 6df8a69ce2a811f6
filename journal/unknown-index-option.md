# TypeScript's `createIndex` ignored an unknown option

**Found by** an independent test of the clients.

**Showed as** an expiring index that deleted objects which its `conditions` excluded. The option's name is `where`.

**Cause.** The function took the members that it knew, and did not look at the others.

**Fix.** It refuses any other, except those that `listIndexes` adds.

**Test.** The first test of `clients/typescript/test/indexes.test.ts`.
