# Updates of two hot objects were refused far below their timeout

- **Found by** an independent test of [an earlier fix](collapse-of-overlapping-updates.md), which caused it.
- **Symptom.** 64 to 100 workers each updated two of four objects. 0.3 to 5% got `ErrOverloaded` on arrival, although the p99 of the others was about half of their timeout.
- **Cause.** Admission multiplies a request's position by the smoothed time between its queue's grants. Overlapping queues get their grants in bursts, so that time is far too high after a gap.
- **Fix.** The estimate is at most 1.5 times the age of the queue's oldest request. So small batches cause a refusal only once a request has waited for half of the new one's timeout.
  The bound is off from when a request runs out of time in the object's queue until none has been refused for 1 s.
- **Wrong guess.** The other estimate, from `memberTime`, was below 0.5 s in all 25 refusals that were sampled.
- **Failed attempts.** With 150 simulated workers, 240 updates were refused before. A factor of 2 left 93, and 1.5 leaves 1. A factor of 1 left none, but then the refusals of a real overload took 288 of 300 ms.
  With the bound always on, an independent test of a lasting overload had over 2,000 late refusals in 10 s. One run each then had 586 without the bound, 2,331 with it, and 532 with the final rule.
- **Second fix.** Once some waits exceeded half of the timeout, a few updates were still refused. The rate now ignores the queue's stalls, and 12 of 12 seeds refuse nothing. Estimating the growth of
  batches, and ignoring only the longest gap, did not help. Real servers had 1 and 73 refusals in two runs before this fix, and were not measured with it.
- **Tests.** `TestWorkersOnTwoOfFourObjectsAreNotRefused`, with 28 refusals before the fix, and `TestLastingOverloadOfTwoOfEightObjectsIsRefusedEarly`. `TestWorkersThatWaitHalfTheirTimeoutAreNotRefused` covers the second fix.
