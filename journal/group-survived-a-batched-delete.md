# An object kept its group across a deletion

**Found by** a review of batches against the manual.

**Showed as** an object that one transaction deleted and the next created again, and that was still on its former group's shard.

**Cause.** A batch merged both into one put, and a put keeps the group.

**Fix,** in Go and TypeScript. A member leaves the batch if it creates an object that an earlier member has deleted, unless the key has a tag or the batch has read it as absent.
The queue of calls already kept them apart.

**Cost.** One more run for that member.

**Tests.** The simulator's `TestObjectCreatedAfterABatchedDeleteHasNoGroup`, and `clients/typescript/test/batches.test.ts`.
