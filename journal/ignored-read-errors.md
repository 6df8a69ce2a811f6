# A transaction committed after an ignored error

- **Found by** independent tests of the Go client, of the connectors and of recorded histories.
- **Symptom.** A function ignored the error of `Get("")`, of a `Scan` without a tag or of `PutJSON` with a NaN, and its other writes committed. The manual says that they do not.
- **Cause.** Arguments were checked before the code that marks a run as failed. Encoding errors had been fixed since. Reads had not, and queries had copied the mistake on purpose,
  with the comment "as any invalid argument, it does not end the run". A counter's overflow, a query with over 100,000 results and the guest library's queries had it too.
  The guest library also replaced invalid UTF-8 in a query's value, and so ran another query.
- **Fix.** Every error of a read ends the run, in Go, TypeScript and functions, apart from an absent object. `modifyJson`'s encoding errors are refused writes.
  A value that `GetJSON` cannot decode stays an ordinary error: the read has succeeded, and a program may try another type.
- **Cost.** A function that recovered from a bad key, against the manual, now fails. The sandbox's interface has one more operation.
- **Tests.** `TestIgnoredReadErrorPreventsTheCommit`, `TestIgnoredCounterOverflowPreventsTheCommit`, `TestFailureHasItsCodeAndCommitsNothing`, and `errors.test.ts`.
