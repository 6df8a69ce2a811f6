# The primary stayed paused after its standby had failed

- **Found by** a model-run test.
- **Symptom.** The standby died during a switch's pause, after it had the last cut. The primary refused writes for 122 s instead of 15.
- **Cause.** Each step had its own timeout, and the last one had only the two minutes of its retries.
- **Fix.** One deadline covers the whole pause. A comparison of the indexes that times out now cancels the switch too.
- **Cost.** The last cut and the wait for the readers share the 15 s.
- **Test.** `TestPauseEndsInTimeIfTheStandbyFailsAfterTheLastCut`.
