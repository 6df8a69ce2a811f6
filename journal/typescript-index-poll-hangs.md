# TypeScript's `createIndex` never returned after an outage

- **Found by** an independent test of the clients.
- **Symptom.** After an outage of 4 s during a build, `createIndex` and `dropIndex` polled for ever, although the index was ready.
- **Cause.** All polls shared one `Requester`, which rejects every request once it has used up its outage limit.
- **Fix.** Each poll has its own, as in Go.
- **Test.** `scripted.test.ts`, "createIndex returns after an outage during the build".
