# Concurrent reads of absent keys took quadratic time in TypeScript

- **Found by** an independent test of the clients.
- **Symptom.** An update with 4,000 concurrent calls of `get` on absent keys blocked the event loop for 15 s, and failed with `timeout`.
- **Cause.** A failed read waits for the scope's other reads before it throws. Each failed read subscribed to all the others.
- **Fix.** The failed reads of a scope share one wait.
- **Regression.** A test of the fix found that their handlers then interleaved in a browser, and overwrote each other's puts. Each now resumes in a task of its own again.
- **Test.** `clients/typescript/test/concurrent_reads.test.ts` counts the waits.
