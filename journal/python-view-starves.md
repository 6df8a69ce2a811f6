# A Python view of several busy queries starves (open)

- **Found by** a model-run test of 65449ab that followed the manual as a new user.
- **Symptom.** At 160 reassignments a second, one `view` of 20 depots' sums failed after 10 s, because a condition did not hold. Two lists of a depot took 9.4 s.
- **Cause.** Python reads in separate HTTP requests, validates them all at the end, and takes no lock. So each run needs a period without a write to any of those ranges.
- **Options.** None was tried.
- **Test.** `test_view_of_busy_sums_finishes`, expected to fail. One write per run to one of two summed ranges is enough.
