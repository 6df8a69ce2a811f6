# TypeScript counted a long poll as an outage

- **Found by** an independent test of the clients.
- **Symptom.** `changes.read` had waited 5 s for a transaction when its server stopped, and failed at once with "unavailable".
- **Cause.** A lost request counts towards the outage limit from the time that it was sent.
- **Fix.** The requested wait does not count, and the repeat waits only for its rest.
- **Test.** `scripted.test.ts`, "the wait of a read of changes is no outage".
