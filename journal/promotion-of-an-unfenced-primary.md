# `--accept-loss` on a returned primary had no effect

- **Found by** a model-run test.
- **Symptom.** North was lost, and south was promoted and lost. North returned without a fence, and `cluster promote --accept-loss` there changed nothing. When south returned, it fenced north, whose later commits were lost.
- **Cause.** The command took a cluster that serves for one that an earlier run had promoted.
- **Fix.** It always takes a new term, so south yields. North's consumers may have run in the south, so they are expired.
- **Repetitions.** A repeated command must neither expire consumers that were just reset, nor replace the report of its loss. It does both only if the cluster has a consumer `standby-ID`, and deletes those afterwards. Their names also give the IDs whose clients may move here.
- **What remains.** If that consumer has been deleted, or the successor was a restore, the term still wins. But no consumer is expired, and the successor's running clients need a restart.
- **Cost.** `--accept-loss` on a healthy primary with a standby expires its consumers. North may not know south's addresses, so `status` warns until south's own fence brings them, or `standby forget`.
- **Test.** `TestPromotionOfAReturnedPrimaryWinsBeforeItsFenceArrives`.
