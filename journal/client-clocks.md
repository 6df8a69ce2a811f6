# Finding stale copies by vector clock

A cached copy is known current up to an index of its shard. If the clock of another read is past that
index, the client reads the copy again, which may save a commit that would fail. The clock names a
shard, not a key, so the extra round trip is often for nothing.

Simulator, 1,024 shards, two clients, 1,000 four-object transactions a second for 5 s, invalidations on.
`txn.Options.IgnoreClocks` turns the check off.

| objects, latency | cache hits | refreshes | commits saved | mean latency with, without (ms) |
|---|--:|--:|--:|--:|
| 44,400, 0.5 ms | 3,511 | 4 | 0 | 6.26, 6.26 |
| 5,550, 0.5 ms | 7,057 | 54 | 1 | 6.35, 6.31 |
| 5,550, 2 ms | 6,378 | 49 | 1 | 25.76, 25.63 |

The check neither gains nor costs anything measurable here. Invalidations almost always arrive first, and
this workload picks its objects independently. It should matter where objects are written together and
invalidations are late or lost; that was not measured. `Stats.ClockRefreshes` and `Stats.CommitsSaved`
show its effect on any workload.

It applies only to read-write transactions of at most 16 keys. The clocks of a wide read set name most
shards, so most copies would be refreshed; and for a view, a failed validation costs no more than a refresh.
