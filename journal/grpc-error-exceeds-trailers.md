# A function's long error exceeded gRPC's trailers

- **Found by** an independent test of the clients.
- **Symptom.** With a Japanese message of 2 KiB, a client that accepts 8 KiB of trailers got `Internal` without the outcome.
- **Cause.** The message travels twice, percent-encoded and in base64, and only the detail's size was bounded.
- **Fix.** The gateway shortens a message that would not fit. At first it did so only for commits and calls, although a refused read can name a long key too. One of 2 KiB in ASCII still does.
- **Tests.** `TestErrorOfACommitFitsInTheTrailersOfGRPC` and `TestErrorOfAReadFitsInTheTrailersOfGRPC`.
