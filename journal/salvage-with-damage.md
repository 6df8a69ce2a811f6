# One damaged block prevented any salvage

**Found by** an independent test of the operator's tools.

**Showed as** `export --skip-unavailable` failing five times with "the pinned replica is damaged", and writing nothing, although 15 of 16 shards were healthy.

**Cause.** The flag skipped only shards without a leader. A shard with no intact replica keeps its leader, and its read error restarted the whole export.

**Fix.** With that flag, the export keeps the shard's objects before the damaged page, and lists the shard as incomplete. In the test's case it salvages 18,736 of 20,000 objects.
The objects after the damage are not exported, although most are readable by key.

**Test.** `TestExportSalvagesTheShardsBesideADamagedOne` in `internal/server`.

An independent test of this fix damaged one replica of three, and got 13,303 of 20,000 objects: the export itself found the damage, before an intact replica could take over.
An export to a file now starts again twice before it accepts damage. One to a stream cannot, and says that another export may get the rest.
