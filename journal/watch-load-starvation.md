# A watch never finished its load

- **Found by** independent tests of the Go client and of recorded histories.
- **Symptom.** A watch of 500 prefixes under 1,300 writes a second gave neither a frame nor an error in 40 s. Nor did a loop that called `Next` with a timeout below a round trip.
- **Causes.** A loading client consumed no frames. Its window filled, the server dropped the backlog, and it asked for the same load again. And the end of a context abandoned the request in flight.
  An earlier fix kept the pages that had arrived, which does not help if not even one request fits the timeout.
- **Fix.** Both clients pause a load between two responses, merge the frames and report their position. A reload request during a load discards the reads of its shards only.
  In Go, a watcher's requests run in a goroutine that outlives the call of `Next`. Running all of `Next` there was rejected: it would hold a finished frame, which ages while nobody asks for it.
- **Cost.** One report per 32 frames of a load, and one short goroutine per keepalive.
- **Tests.** `TestLoadThatOutlastsTheWindowFinishes`, `TestReloadDuringALoadDiscardsItsEarlierReads`, `TestWatchMakesProgressWithContextsThatAreShorterThanARequest` and `scripted.test.ts`.
