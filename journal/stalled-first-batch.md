# One slow batch made a hot object refuse its whole queue

- **Found by** the TypeScript test "a batch hides no member's violation", on a machine that ran other clusters too.
- **Symptom.** Some of 400 simultaneous updates of one object got `overloaded` within a second, with a timeout of 10 s.
- **Cause.** `memberTime` started at its first sample. The first batch of a burst is small, and waits for a client that is busy with the other updates: `memberTime` was 62 to 138 ms, and was multiplied by hundreds of requests.
- **Fix.** An object's first small batches are not measured until they have 8 members or 500 ms in all.
- **Result.** With 10 to 12 copies of that test at once, 0 of 74 runs failed, against 17 of 56 without the fix.
- **Wrong guess.** The fix was first withdrawn, because it had no effect on a starved machine: 8 of 96 runs failed, against 5 of 64.
- **Open.** Those refusals remain. One of five came from the leader's estimate, which the fix leaves as it is. They failed the TypeScript test in 1 of 26 runs on starved cores. That test is about unique indexes, so its updates now have a timeout that no estimate reaches.
- **Cost.** Until the first sample, for up to 500 ms of runs, a new overload is admitted without an estimate. Those requests that cannot commit are refused only at their deadline, a whole timeout later: 481 to 1,021 of them in one test, against 0. See [the open bug](warm-up-admits-a-backlog.md).
- **Test.** `TestStallOfTheFirstBatchCausesNoRefusal`, with 240 refusals before the fix.
