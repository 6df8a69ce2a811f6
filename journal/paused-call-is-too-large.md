# A call on a paused server can fail as too large (open)

- **Found by** a model's reading of the code, and confirmed in virtual time. It was not run on real processes.
- **Symptom.** A server pauses for 11 s during a run of a function that then reads an object. It answers `CODE_TOO_LARGE`, which is permanent, although a repetition would succeed. The call has not committed.
- **Cause.** `callworker` takes a stopped run for too large if it lasted nine tenths of `wire.MaxCallTime`, and that time includes the pause.
- **Options.** None was built. Exempting a run that ends long after its deadline leaves pauses of 9 to 11 s. An exact rule needs the pauses of the process, which only a server with TLS tracks, or a bound on the charge for each read.
- **Test.** `TestCallOnAPausedServerIsNotTooLarge` is expected to fail.
