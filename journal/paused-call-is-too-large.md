# A call on a paused server could fail as too large

- **Found by** a model's reading of the code, and confirmed in virtual time.
- **Symptom.** A server pauses for 11 s during a run of a function that then reads an object. It answered `CODE_TOO_LARGE`, which is permanent, although a repetition would succeed. The call had not committed.
- **Cause.** `callworker` takes a stopped run for too large if it lasted nine tenths of `wire.MaxCallTime`, and that time included the pause. One read that waited for 9 s had the same effect.
- **Options not built.** Exempting a run that ends long after its deadline leaves pauses of 9 to 11 s. Tracking the pauses of the process needs a ticker in every server, and misses a stalled read.
- **Fix.** One request, or the gap between two, adds at most 1 s to a run's time, which is all that a function may compute. So a pause makes a run too large only if that needs 8 s by itself.
- **Cost.** Two additions per request, which were not timed. A run whose reads each take well over 1 s is repeated until the caller's deadline.
- **Tests.** `TestCallOnAPausedServerIsNotTooLarge`, and `TestOnlyARunWhoseOwnReadsReachTheTimeLimitIsTooLarge`.
