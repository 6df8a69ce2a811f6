# A dropped index still needed its shards

- **Found by** a reading of [a related fix](dropped-index-refused-commits.md), and reproduced in the simulator.
- **Symptom.** An index was dropped, and a shard of one of its partitions then lost its majority. Commits on healthy shards failed as unavailable on each server that had
  sent no commit since the drop. So did the queries of a new index with the same name and fewer partitions.
- **Cause.** A front end learns of a new catalog from a leader's refusal. But if it knows that one of a request's shards is unavailable, it sends the request to none.
- **Fix.** Before it reports that a shard is unavailable that only entries need, it fetches the catalog from one of the commit's own shards. A query of an index fetches it from any shard
  with a leader. If the version has changed, the request runs again.
- **Cost.** One round trip and a confirmation of the leader's ballot, for these refusals only.
- **Test.** `TestPartitionOfADroppedIndexNeedNotBeAvailable`.
