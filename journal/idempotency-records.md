# Dating idempotency records, and recognising their requests

## The problem

A record held the client's estimate of cluster time from before its function ran, and the janitor deleted it 24 hours after that.
Two reproductions, with the retention shortened to seconds, applied a key twice: an attempt that stayed pending while its shard had
no majority, and a TypeScript client whose first home server was cut off and had an old time. Separately, a record did not say which
request had committed, so a different HTTP request with the key was answered "duplicate" and dropped.

## Who dates a record

| option | verdict |
|---|---|
| The client, just before it sends the commit | Fixes neither reproduction. |
| The leader, at the vote; or the logged commit time | The first guess. It is wrong: the commit time is the highest time of the votes, and in the first reproduction the vote is appended before the outage and chosen after it. |
| Each replica, when it applies the commit | Replicas would store different bytes. |
| The janitor remembers in memory when it first saw a version | Records would never expire where leaders change daily. |
| The janitor stores (log index, time) samples per shard | No write per record, but it needs an argument about undecided votes below the sampled index. Not built. |
| The janitor writes the time at which it first reads the committed record | Chosen. A read follows the commit whatever the clocks did before, and it also covers released clients, whose times are now ignored. |

The cost is one more write per record, in transactions of up to 1,024 on one shard, and a lifetime of 24 to 26 hours instead of 24 to 25.
The janitor's session uses only its own server: with direct routes, its time would not have to be past that of the leader that answered.

Nothing waits for the cluster version. New records carry times that a released janitor takes to be in the future. Run against a new server,
the released janitor with a retention of 1 ms deleted nothing, and the released client read the record as committed. A released janitor
still deletes a released client's record too early, until that server is upgraded. After a rollback, new records stay until the next upgrade.

## Where the digest goes

Appending it to the value was the obvious place, but released clients and gateways read any longer value as a cancellation, so
`Resolve` would have answered "not committed" for a committed key. A second object would add a participant. It is the label of a reference,
which old readers ignore and backups keep. It covers conditions too: a caller that reread and decided again has made a different request.
A transaction function has no digest, so its key matches any request.

## Why the simulator and the audit missed it

The janitor is a goroutine with timers, outside the simulator, and no audit lasts 24 hours. Its one test checked that old records go, not
that new ones stay. The audit gives every request its own key.
