# One pause locked a client out of a hot object

**Found by** a model-run test, before any release had the code. One of 13 clients of a hot object was paused for 1 s. With a maximum queue delay of 100 ms, none of its next 1,000 to 7,400 updates committed.

**Cause.** The pause fell between a grant and its receipt, so the client's estimate of its round trip rose to half of it. [Slow clients are postponed](turns-on-hot-objects.md), here beyond the queue delay. Only a grant gave a new sample.

| option | verdict |
|---|---|
| The server caps the postponement below the request's limit | In an overload slow clients would again make all others late. Not built. |
| Lower the estimate with each refusal | One burst of refusals would erase a true estimate. Not built. |
| A sample counts as at most four times the estimate plus 5 ms, and a refusal discards an estimate that is older than 1 s | Chosen, in Go and TypeScript. The first covers a pause, and the second a link that has recovered. |

Without the 5 ms, ordinary samples were cut too, and the changed schedule failed `TestWorkersThatWaitHalfTheirTimeoutAreNotRefused`. That showed [an older bug](hot-queue-mistakes-a-slow-spell.md), which is as frequent without this fix.

**Cost.** A slow client in an overload gets one turn a second without postponement.

**Test.** `TestDelayedClientGetsItsTurnsBack`. Without the fix, 183 of 197 and 178 of 179 updates are refused in its two cases, and with it none.
