# Updates that compute inside their functions stalled

- **Found by** a test on real servers that compared the latency with that of 141b739.
- **Symptom.** 32 workers that each updated two of 32 objects, and computed for 20 ms, had a p99 of 1.9 s and 58% of the rate of 141b739, whose p99 is 0.3 s.
- **Cause, above 20 ms.** A [slow request](performance-cliffs.md#slow-writers) left a gap after each slow lock, and restarted instead of waiting, even if no faster transaction could
  use the gap. Each restart gave it a new priority, so grants were random until `maxYieldTime`.
- **Cause, below 20 ms.** A batch had up to 64 members whatever their run time, and it locks the keys of all while they run in turn.
- **Fix.** A slow request yields only on a shard that has had a fast update's request within a second, and for at most ten times its run time. It keeps the priority of its arrival.
  The members of a batch run for at most 10 ms together, or for eight round trips of the client if that is longer.
- **Cost.** Fast updates wait longer among many slow ones of under 200 ms. A single hot object with functions of several milliseconds needs more grants.
- **Wrong guess.** No locks waited for each other in a cycle.
- **Failed attempts.** The rule about fast requests alone left a p99 of 1.9 s beside 50 fast updates a second, whose own p99 was 44 ms. Yielding for two run times raised theirs to over 400 ms.
- **Test.** `TestWorkersThatComputeInTheirUpdatesDoNotStall`.

| simulated workers | before | after |
|---|--:|--:|
| 21 ms | 160/s, p99 2.0 s | 360/s, p99 0.25 s |
| 19 ms | 91/s, p99 2.4 s | 310/s, p99 0.46 s |
| 21 ms, beside 50 fast updates a second | not measured | 203/s, p99 0.30 s; the fast ones 89 ms |
