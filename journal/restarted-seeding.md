# A restarted seeding kept deleted objects, and dropped the metadata

- **Found by** a model-run test, and a model's review of the code.
- **Symptom.** A server of the primary restarted during a seeding, while one link to the standby had a delay of 1 s. After a "lossless" switch, 5 to 15 deleted objects existed again.
- **Cause.** A batch checked only the owning process, which a retry does not change. So one of the first attempt committed after the second had listed what to delete. Counters could survive in the same way.
- **Options.** Resolving every batch in flight fails when that server is unreachable. Waiting is no proof. The applier's state already changes with each recovery.
- **Fix.** Each batch reads that state, and the seeding changes it before its deletion, before its copy, and after it (R5). In the model, leaving out any one of the three breaks the standby.
- **The same kind.** The first attempt deleted the objects of the roles and revocations, and the second began by publishing the metadata, which was then empty. They now change last, in one segment of the redo log.
- **The case.** On the commit before this fix, its 200,000 objects were already read when the server restarted, so its set-up failed. With 600,000 it failed twice in two runs before the fix, and passed twice in two after it.
- **Cost.** Three more small transactions per seeding.
- **Tests.** `seed_test.go` in `internal/admin/standby`, and `TestDelayedBatchesOfASeeding`.
