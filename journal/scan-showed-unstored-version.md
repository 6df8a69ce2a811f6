# A scan showed a version that was never stored

**Found by** an independent check of a record of clients' requests.

**Showed as** a committed Go `Update` that got an object from `Scan` with the version 15089443, although it was stored with 15093651.

**Cause.** A member that asks for an earlier member's [provisional version](provisional-versions.md) must leave its batch. That check visits `touchedIndexes`,
and `Scan` merged the objects that earlier members had created without recording them there.

**Fix.** `Scan` obtains them with `findOrAddEntry`, as the other reads do. The TypeScript client checks all versions of the batch, so it needs no change.

**Cost.** Such a member is rerun, as after a `Get`.

**Test.** The simulator's `TestBatchMemberScansOnlyStoredVersions`.
