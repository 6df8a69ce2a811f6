# Errors that rested on a stale copy were final

- **Found by** independent tests of the Go client and of applications.
- **Symptom.** A cached object said "100,001 rows", and every later `View` returned `ErrTooLarge`, long after a commit had corrected it. Updates got `ErrPermissionDenied` for a key that they took from a stale copy.
- **Cause.** A failed read ended the transaction without a validation. An earlier fix validated after a denial, but skipped a read set above the limit, since no server accepts it.
  TypeScript validated only after a denial.
- **Fix.** A read that would exceed the limit adds nothing to the read set, so the rest can be validated. Both clients validate after every error that a read's arguments cause, and after a commit that is refused as invalid.
  `ErrUnavailable` must fail fast, and a validation could wait for the same shard. So it drops the run's cached copies instead, and the next call reads current ones.
- **Cost.** One validation per such error. `TestIntermediateValidationIsLinear` allows for it: three times the read set instead of two.
- **Tests.** `TestReadErrorOfStaleCopyNeverReachesCaller`, `TestCommitRefusalOfStaleCopyNeverReachesCaller`, `TestStaleCopyThatNamesAnUnavailableKeyIsDropped`, and `errors.test.ts`.
