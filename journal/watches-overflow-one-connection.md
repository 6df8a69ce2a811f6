# Many watches of one client overflowed its connection

- **Found by** an independent test of the clients.
- **Symptom.** A TypeScript client with 100 live queries of 1 MB changed its server, was disconnected four times a second, and got no further frame.
- **Cause.** Each watch has a window of 1 MiB, but nothing bounded their sum, and a connection ends at 32 MiB of waiting output. One change to an object that many watches share has the same effect.
- **Fix.** A client's watches wait while 12 MiB wait for its connection.
- **Failed attempt.** With 4 MiB, below the limit for reads, a client's reads stopped its watches while `IsCurrent` stayed true. An independent test of the fix found that.
- **Tests.** `TestWatchesOfACongestedClientWaitAndThenResume`, `TestReadsAloneDoNotCongestAClientsWatches`. The simulator's connections have no queue, so it could not find this.
