# A split soon after an isolation fails transactions (open)

- **Found by** a model-run test on real servers. 65449ab has it too.
- **Symptom.** Four of nine servers were isolated for 2 s. They recovered, and 1 to 5 s later formed one part of a split. Of the probes whose majorities were in that part, 30 to 46% failed in Go, and 0.4 to 21% in TypeScript.
  None failed after a gap of 13 s, or without the isolation.
- **Cause.** A client closes its direct connection to an unhealthy server, and does not dial that again for 10 s. So it finds no detour.
- **Options.** None was built. A detour could dial again sooner, but each refusal for a lost shard would then cause dials, which [can stop a cluster](handshake-storm.md). An unhealthy server's connection could stay open, and be pinged.
- **Test.** `TestClientCommitsInASplitSoonAfterAnIsolation` is expected to fail. TypeScript has none.
