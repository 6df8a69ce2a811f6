# Two workers held one key's transactions after a failover

- **Found by** an independent test of the clients.
- **Symptom.** After the consumers' server stopped, a standby stored values 1 and 2 while the first worker still handled 1. The copy kept 1.
- **Cause.** Leases were only in the leader's memory, and its successor leased at once.
- **Fix.** A leader stores an upper bound of lease durations before it grants them. Its successor waits until that has passed without a renewal of an unknown lease.
  An unknown lease's acknowledgement does not end the wait, because it may be a repetition for an older lease.
- **Tests.** `TestConsumerLeaseStaysExclusiveInAFailover`, `TestIdleConsumerHasNoDelayAfterAFailover`.
- **Cost.** An active consumer pauses for one lease after a failover: 10 s with the clients, `leaseMs` with HTTP. The first batch after an idle period waits for one commit. The stored consumer has a new field.
