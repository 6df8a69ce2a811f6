# An `addRef` during a read that waits for a `nest` makes a later put fail

**Found by** an independent test of the clients.

**Symptom.** After `Promise.all([tx.nest(putKey), tx.get(key), tx.addRef(key, ref)])`, a put of the key fails `update` with `invalid`. Release 141b739 commits.

**Cause.** A read excludes the writes that follow its call. To exclude the `addRef`, it returns the state before its wait, which also lacks the nest's change.

**Not fixed.** The read does miss that change, so removing the refusal would lose a write. A fix needs a copy of the overlay without the later outer writes.

**Test.** An expected failure in `clients/typescript/test/known_bugs.test.ts`.

**Since then.** [Any use of the outer transaction](typescript-nest-has-one-rule.md) while its nest is open fails the update, so this program is refused at once.
