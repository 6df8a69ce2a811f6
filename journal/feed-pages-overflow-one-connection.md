# Pages of the change feed overflowed one connection

- **Found by** an independent test of the clients.
- **Symptom.** Twelve consumers on one Go client never got a transaction of 15 MB. One of 1 MB made 400 waiting HTTP readers fail with 503.
- **Cause.** One transaction answers all polls at once, and only the results of reads were deferred while a connection's queue was long. The connection ended, and all polls returned together.
- **Fix.** Pages are deferred too. The Go client repeats them with jitter, and does not count that as an outage.
- **Test.** `TestPagesOfTheFeedAreDeferredBeyondTheQueueLimit`.
