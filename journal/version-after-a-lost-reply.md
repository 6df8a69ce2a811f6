# A lost reply left a version that was never stored

**Found by** the author of the fix for [a write's two versions](provisional-versions.md), as the case that it left.

**Showed as** `Version()` returning 201898 for an object stored with 204914, when asked after the transaction had ended.

**Cause.** A member of a batch sees an earlier member's write with an invented version, which only the commit's reply replaces. `Resolve` does not know the versions.

**Fix,** in Go and TypeScript. Once the last member has run, the versions that the commit will replace become 0, as for a transaction's own write, until the reply sets them.
That also covers a member that returns a `PendingError`. Reading the object again cannot give the version, because it may have been overwritten.

**Cost.** After a lost reply, such an object has no version.

**Tests.** The simulator's `TestBatchWithALostReplyLeavesNoUnstoredVersion`, and `clients/typescript/test/batches.test.ts`.
