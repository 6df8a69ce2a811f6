# `--accept-loss` on a returned primary had no effect

- **Found by** a model-run test.
- **Symptom.** North was lost, and south was promoted and lost. North returned without a fence, and `cluster promote --accept-loss` there changed nothing. When south returned, it fenced north, whose later commits were lost.
- **Cause.** The command took a cluster that serves for one that an earlier run had promoted.
- **Fix.** It always takes a new term, so south yields. North's consumers may have run in the south, so they are expired.
- **What failed.** A first version spared the consumers of a cluster without a consumer `standby-ID`, which it took for a repeated command. A second model-run test lost three sites in turn, and a consumer missed its loss. No local state tells the two apart, and a restart does not either, because a partition needs none. So every such command expires them.
- **Clients.** The names of the consumers `standby-ID` give the clusters whose clients may move here. Without any, the report of the last loss stays, and the running clients of an unknown successor need a restart.
- **Cost.** A repeated `--accept-loss`, or one on a healthy primary, expires the consumers. North may not know south's addresses, so `status` warns until south's own fence brings them, or `standby forget`.
- **Tests.** `TestPromotionOfAReturnedPrimaryWinsBeforeItsFenceArrives` and `TestReturnedClusterWithoutAStandbyExpiresItsConsumers`.

**A fault of this fix,** found by a model-run test: against servers of b69ded6 the command expired every consumer, and only then was refused. It now checks the cluster version first (`TestPromotionBelowVersion3ExpiresNoConsumer`).
