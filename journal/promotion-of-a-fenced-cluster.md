# The promotion of a fenced cluster hid its loss

- **Found by** a model-run test.
- **Symptom.** After `cluster promote --accept-loss` on a fenced cluster, a consumer that had processed the successor's lost transactions went on without an error. The command reported no loss.
- **Cause.** It only raised the term.
- **Fix.** It first expires the consumers, in a transaction that reads the role, and prints their reset commands and the loss. `standby lost --after earliest` reads the successor's feed.
- **What failed.** Rewriting the table had no effect at first: its leader served the consumers from memory. A leader now drops them when the cluster is fenced, or has a new term.
- **The same kind.** An interrupted `--accept-loss` of 65449ab could leave a standby prepared, with consumers that a switch had moved. Every `--accept-loss` now expires those.
- **Cost.** The consumers are also expired if the successor never served. The fenced cluster cannot know that.
- **Tests.** `TestPromotionOfAFencedClusterExpiresItsConsumers` and `TestAcceptedLossExpiresTheConsumersOfAPreparedSwitch`.
