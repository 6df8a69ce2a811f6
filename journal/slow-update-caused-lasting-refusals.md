# After one slow update, a hot object kept refusing updates

- **Found by** an independent test of the core, on real servers.
- **Symptom.** After one function of 3 s had committed, 10% of the updates of 40 workers got `ErrOverloaded` until the load ended. The others waited 35 ms of a timeout of 10 s.
- **Cause.** Admission multiplies the waiting requests by `memberTime`, the mean time per member of a batch. The slow update was a sample, and raised it from 0.1 to 375 ms.
  One large batch then ended the measurement of small ones, and the refusals prevented further large ones.
- **Fix.** A request that cannot share its lock is no sample. Each batch that is not measured still lowers `memberTime` towards its own time per member, round trip included, which is an upper bound.
- **Cost.** None in format or protocol.
- **Tests.** `TestFinishedSlowUpdateCausesNoRefusals`, `TestSmallBatchesLowerMemberTimeAfterAnOutlier`.
