# Renewals of a lost lease stopped a consumer after a failover

- **Found by** an independent test of [the fix](consumer-workers-overlap-in-a-failover.md) that caused it.
- **Symptom.** A handler hung, and its consumer was reset. After the next failover, no worker got a batch. A TypeScript worker whose receives were refused also kept a batch that it had never got.
- **Cause.** A new leader takes every unknown lease for an inherited one, and the clients kept renewing a lease that was lost. TypeScript renewed a receipt between the attempts of a receive too.
- **Fix.** Both clients stop renewing a lost lease, and TypeScript renews a receipt only during an attempt.
- **Limit.** A handler with a valid lease still delays all workers of a shared consumer after a failover, because the new leader does not know its keys. Nor does it know of its predecessor's renewals, so each
  failover starts the wait again. Storing each lease would end both, for a commit before each batch; that was not attempted. `TestLongHandlerDelaysNoOtherWorkerAfterAFailover` and
  `TestCloseFailoversDoNotKeepAConsumerWaiting` are expected to fail.
- **Tests.** `TestRenewalsEndWithALostLeaseButNotWithAnUnusedReceipt`, and in TypeScript "a worker renews neither a lost lease nor the receipt of a refused receive".
