# A slow link to a client counted as a dead server

- **Found by** independent tests of commits, of the Go client, of backups and of applications.
- **Symptom.** With no fault, an 8 MB read at 100 Mbit/s, a 1 MB `Put` at 10 Mbit/s and a backup at 6 Mbit/s never finished.
- **Causes.** Only a whole frame was a sign of life, and the answer to a ping waits behind the frame in either direction. Besides, a server closed a connection with 32 MiB of waiting
  responses, which a few concurrent large reads reach, and one whose frame took 30 s.
- **Fix.** Every part of a response is a sign of life. While a request is arriving, the server sends empty batches, over TCP and WebSocket. The client's own socket cannot show that progress, since
  a proxy's buffers take a megabyte at once. The frame timeout restarts with each MiB. While 8 MiB wait for a client, further large read results are replaced by a request to retry.
  That request queues behind the data, so the client repeats its reads at its link's speed.
- **A second fault** showed once the first was fixed: 3 of 32 concurrent views of 16 MB still failed on a busy machine. After one change of server, the whole duration of the repeated request counted
  towards the 4 s that a transaction waits for servers. Time in which large responses arrive no longer counts. That first [excused too much](view-outlasts-the-outage-limit.md#further-causes).
- **Cost.** Up to 40 empty batches a second during an upload, and deferred reads run again. TLS shows progress only per record of 16 KiB, so below about 0.5 Mbit/s the Go client may still change servers.
  At 0.16 Mbit/s, a read of 100 kB fails after 25 dials (`TestTLSRecordThatArrivesSlowlyIsNoSilence`, expected to fail).
- **Tests.** `TestResponseThatArrivesSlowlyIsNoSilence`, `TestSlowResponseAroundAFailoverIsNoOutage`, `TestServerAnswersWhileAFrameIsArriving`, `TestReadsThatExceedTheOutputQueueAreDeferred`, `TestFrameTimeoutIsALowestRate`, `faults.test.ts` and `scripted.test.ts`.
