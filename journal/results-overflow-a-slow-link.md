# Results of calls and refreshes overflowed a slow link

- **Found by** a reading of [the fix for reads](slow-client-links.md).
- **Symptom.** The server closed the connection of a client with 1,000 calls that return 64 KiB, or with 70 views that refresh an object of 1 MB.
  The tests showed the same for 1,200 refusals with a copy of 60 kB, for 3,000 reads of 30 kB and for 4,000 reads of 15 kB.
- **Causes.** Only reads were deferred, since they can be repeated. And only those over 16 KiB, and 1,024 in a row, although a client may have 4,096 requests in progress.
- **Fix.** Each kind of result has a small replacement that clients already handle. A committed call is reported as in doubt, so that the client resolves it and never runs it again.
  Other calls, and resolutions, are repeated. A refresh gets an empty page, and stays on the server as its continuation while there is memory. A refusal has keys instead of copies.
  Results over 1 KiB are deferred from 16 MiB on, and up to 16,384 in a row.
- **Cost.** A deferred call that has committed is not acknowledged, so its result is stored for the retention period, and its statistics are lost. One that wrote nothing runs again.
- **Limit.** The copies in the grants of advisory locks are not deferred.
- **Tests.** `TestResultsThatExceedTheOutputQueueAreDeferred`, `TestResultsOfCallsDoNotOverflowASlowLink`.
