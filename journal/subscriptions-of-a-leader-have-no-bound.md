# A leader's subscriptions have no bound on memory (open)

**Found by** a model-run test of 65449ab, in the code. No run has exhausted a server this way.

Each session server limits its watched keys to a 16th of `--memory`. A leader holds the sum of what all of them watch on its shards. So if the watchers of many servers watch
different keys of one `{tag}`, that leader can exceed `--memory`. `TestLeaderBoundsTheSubscriptionsOfAllSessionServers` shows 16 times one server's limit.

| option | why it was not built |
|---|---|
| End the shard's subscription, or the stream | The session server subscribes again every 50 ms, so its other watchers would stall. The first also invalidates its route for commits. |
| Leave the excess in the stream's backlog | The removals that would free memory wait behind it. |
| Push all of the shard's changes to a stream that is over its share | A session server attributes a change to a shard by its key. It never gets an unsubscribed change of a movable key today, so this risks a wrong frame. |
| Refuse single subscriptions, and end their watches with `ErrOverloaded` | The next idea. It needs a new message between servers. |
