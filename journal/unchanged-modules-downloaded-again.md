# A continuous backup downloaded unchanged modules after each interruption

- **Found by** an independent test of the operator's tools.
- **Symptom.** At 0.7 Mbit/s, a stop soon after a server's pause failed with "the last commits were not archived", and a removal took 32 s to archive.
- **Cause.** The file that records unchanged functions after an interruption fetched every module again, and the last cut waited for it.
- **Fix.** That file reuses the modules of the previous one. A changed catalog still downloads all of them.
- **Cost.** The command keeps the compressed modules in memory.
- **Test.** `TestUnchangedModulesAreNotDownloadedAfterAnInterruption`.
