# A batch hid the overflow of a transaction's deltas

- **Found by** `TestBatchedFunctionsEqualFunctionsRunOneByOne`, in one CI run. Its programs are seeded, but the order in which they join a batch is not.
- **Symptom.** A transaction whose deltas to one counter exceed `int64` is refused when it runs alone, but committed after a member that had added the opposite amount.
  By reading, the change feed then showed its delta wrapped around.
- **Cause.** A batch has one delta per counter, and only that sum was checked.
- **Fix.** Both clients also check the member's own share. If it overflows, the member leaves the batch and gets its error alone. It costs nothing otherwise.
- **Failed attempt.** The first TypeScript test passed without the fix: members join in a fixed order there, and none that overflowed followed an addition.
- **Tests.** `TestEarlierMemberHidesNoOverflowOfDeltas`, and `transactions.test.ts`.
