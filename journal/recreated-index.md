# Queries used the definition of a dropped index

**Found by** an independent test of the clients.

**Showed as** a count of 0 instead of 1, or a false `ErrInvalid`, on three of five servers, after an index was dropped and created again with other fields.

**Cause.** A server relied on leaders to refuse a plan from an old catalog. An error, a denial and an empty range never reach a leader.

**Fix.** Those results count only after a fetch of the catalog, in queries, in the refresh of a view, and in live queries.

**Cost.** One more request for an empty range or an invalid query.

**Test.** `TestRecreatedIndexHasItsNewDefinitionOnEveryServer` in `test/e2e`.
