# TypeScript's detours alternated between two faulty servers

- **Found by** the [last check](last-check.md), a model-run test. Two of six servers could receive from their peers, but not send to them.
- **Symptom.** Two TypeScript updates failed as unavailable within 6 ms, although two faulty servers must fail no transaction. With only that fault and more TypeScript clients, two runs had 1 and 224 failures.
- **Cause.** A detour takes the first open connection to a healthy replica, and judged the health by the connection's handshake. Both faulty servers had open connections from before the fault, so the three detours went from one to the other,
  while the healthy servers were still being dialed. The Go client uses each server's latest report.
- **Fix.** So does TypeScript. It pings a server that it skips, which may have recovered. Two runs of the same load then had no failure.
- **Cost.** One assignment per batch of responses, which was not timed.
- **Test.** "a detour avoids a server that has become unhealthy since its connection opened", in `test/scripted.test.ts`.
  Its first version failed in 32 of 60 runs, because the mock answered the ping without its flag, and so seemed to have recovered. A real server sets the flag in every batch. With that, the test passed 120 of 120 runs, and failed 10 of 10 without the fix.
