# A call on a paused server could fail as too large

- **Found by** a model's reading of the code, and confirmed in virtual time.
- **Symptom.** A server pauses for 11 s during a run of a function that then reads an object. It answered `CODE_TOO_LARGE`, which is permanent, although a repetition would succeed. The call had not committed.
- **Cause.** `callworker` takes a stopped run for too large if it lasted nine tenths of `wire.MaxCallTime`, and that time included the pause. One read that waited for 9 s had the same effect.
- **Options not built.** Exempting a run that ends long after its deadline leaves pauses of 9 to 11 s. Tracking the pauses of the process needs a ticker in every server, and misses a stalled read.
- **Fix.** One request, or the gap between two, adds at most 1 s to a run's time, which is all that a function may compute. So a pause makes a run too large only if that needs 8 s by itself.
- **The fix caused a hang.** A model-run test counted an index of two million entries, at 3 s per count. Each run looked paused, so the call was repeated until its deadline of 45 s, and took 89 to 139 CPU seconds.
  Now all time counts in an attempt that starts over 9 s after the call's first, which the request's priority shows. That needs no change of any client, and ended the case after 20.0 s.
  75ebbf69 instead charged all the time of counts and sums. It ended the case after 10 s, but a pause during a count gave `ErrTooLarge` again, and other slow reads were still repeated.
- **Cost.** Two additions per request, which were not timed. A run whose reads each take well over 1 s is refused after 20 s instead of 10. A call that is already 9 s old can still get `ErrTooLarge` from a pause of 9 s.
- **Tests.** `TestCallOnAPausedServerIsNotTooLarge`, `TestOnlyARunWhoseOwnReadsReachTheTimeLimitIsTooLarge` and `TestSecondAttemptThatReachesTheTimeLimitIsTooLarge`.
