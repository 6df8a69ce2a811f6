# A rebuilt server kept deleted values for up to twice the retention

- **Found by** an independent test of the operator's tools.
- **Symptom.** With `--max-age 120s`, a deleted value stayed in a rebuilt server's tables for 231 s.
- **Cause.** Copied changes of all ages shared a segment, which expires with its newest change.
- **Fix.** A segment has the copies of one hundredth of `--max-age`. The fullest such interval is written first, so that segments stay large.
- **Rejected.** Intervals of a minute would make about 180,000 segments of a full log, by estimate.
- **Cost.** Up to 100 writes where there was one. Copies still outlast the age by up to 1%.
- **Test.** `TestOldCopiesExpireWithoutTheNewOnes`.
