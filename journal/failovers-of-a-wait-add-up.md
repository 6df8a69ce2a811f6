# Short failovers during one long wait added up to an outage

- **Found by** an independent test of the clients, by reading.
- **Symptom.** TypeScript's `tx.wait()` failed with "unavailable" once its failovers had lasted 4 s in all. Go's read of changes did at a second failover, however long after the first.
- **Cause.** Neither started its count again after a time of health.
- **Fix.** TypeScript does at each validation, and Go after a poll that a server has held for longer than the limit.
- **Tests.** `scripted.test.ts`, "the failovers during one wait", and `TestOnlyALastingFailureEndsAPoll`.
