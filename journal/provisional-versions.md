# A write had two versions

**Found by** two independent tests, of the core and of the operator's tools, in 162 of 200 rounds and in 353 of 848 writes.

**Showed as** a 409 whose current object had a version that `Get` never returned, so a retry with it failed although nobody had written.

**Cause.** A member of a batch sees an earlier member's write before it has a version, so the client invents one. If that write is the batch's
last, the commit gives it another.

**Fix,** in Go and TypeScript. The invented version is right whenever a later member overwrites the body: it is then that write's only one. So a member leaves
the batch and runs again if it has asked for the version of a body that it does not overwrite. An object that outlives its function gets the
committed version when the batch commits. Sending every such reader out of the batch would have been simpler, and would rerun each function that only finds a hot depot full.

An independent test of this fix found the invented version again whenever the front end had changed the commit's parts, as for a move, because the reply then had no
versions. It now lists them by key for every batch.

**Cost.** One more run for the losers of a compare-and-set on a hot object.

If the batch's reply is lost, the client never learns the version: see [the version after a lost reply](version-after-a-lost-reply.md).

**Tests.** `TestBatchShowsOneVersionPerWrite` in the simulator, and "a write has one version" in `clients/typescript/test/transactions.test.ts`.
