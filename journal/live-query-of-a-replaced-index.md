# A new live query used an index that had been replaced

- **Found by** a reading of [the fix for queries](dropped-index-needed-its-shard.md). The test's case without an outage then showed the second symptom.
- **Symptoms.** An index was dropped and created again. On a server that had sent no commit or query since, a new live query waited for an unavailable shard of the former index.
  Without any outage, it ended with `ErrInvalid` and "has been dropped", although the index existed.
- **Cause.** The server planned the query with its outdated catalog. Only a leader's refusal updated that, and the server then treated the drop as one during the watch.
- **Fix.** A watch that has sent no snapshot when its server learns of the drop ends as unavailable, so the client opens it again, and gets the new index or "does not exist".
  While a partition has no page, each keepalive also fetches the catalog from any shard with a leader, at most once per 10 ms and server.
- **Wrong guess.** The first test put the two indexes on different shards. All indexes share their first partitions, so only the query of one value of a unique index reaches no healthy leader.
- **Cost.** Those requests for the catalog, during an outage of a watched index.
- **Test.** `TestLiveQueryOnAnIdleServerUsesTheReplacementOfAnIndex`.
