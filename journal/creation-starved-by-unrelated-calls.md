# Calls about other consumers or indexes starved a distant client's creation

- **Found by** an independent test of the fixes for delayed requests about [consumers](delayed-consumer-requests.md) and [indexes](delayed-index-requests.md), on real processes.
- **Symptom.** With a round trip of 100 ms, `CreateConsumer` timed out while another consumer was created and deleted every 50 ms. `CreateIndex` did while another index was declared every 50 ms.
- **Cause.** A creation is conditional on one counter for all names, which had changed again by the time that the request arrived.
- **Fix, for consumers.** The table lists the name hashes of the last 64 deletions. A creation with an older count applies if all deletions since are listed, and none has its name. Its own deletion fences it as before.
- **Open, for indexes.** The clients promise that any later successful creation or drop fences an abandoned request, whatever its index. A server cannot tell an abandoned request from a distant client's,
  so a condition per name would break that promise. The creation succeeds once the other calls pause for a round trip.
- **Cost.** One more field in the table of consumers, of up to 512 bytes.
- **Tests.** `TestDeletionsOfOtherConsumersDoNotStarveACreation` and `TestDelayedCreationOfAConsumerStaysFencedDuringOtherDeletions`. `TestDeclarationsOfAnotherIndexDoNotStarveACreation` is expected to fail.
