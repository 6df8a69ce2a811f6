# The client's cache, and the cost of a client

## Problem

One client must run 150,000 four-object transactions a second on 4 cores, one process must hold 30,000
clients, and the simulator must replay the cache exactly.

## Options

The starting design named otter. It was not tried: a cache with its own maintenance goroutines and
access buffers cannot replay from a seed, and this one needs a conditional replacement (never an older
version) and a hot mark that outlives its copy.

So the cache is CLOCK over up to 16 locked stripes, which allocate nothing until used. Each copy is one
allocation, so that it does not pin the frame that it arrived in. Each connection has a new cache: that
drops it with its subscriptions, and keeps one cluster's versions away from another, without any race.

The first version indexed a slice of slots with a Go map. Its profile was dominated by processor cache
misses: the map's control word, its element, the slot, the data. Slots inline in an open-addressed table
halve those.

`go test ./internal/session -run - -bench Update -cpu 4`: 1,000 goroutines, 227,000 objects of 200 bytes,
three alternating runs. CPU microseconds per transaction, **including** the stub server in the same
process, which makes about half of the allocations:

| cache | map and slice | open addressing |
|---|--:|--:|
| 32 MiB | 82, 89, 89 | 74, 79, 82 |
| 128 MiB | 66, 67, 70 | 61, 60, 59 |

That is 46,000 to 53,000 txn/s with the larger cache. The machine had a load of three per core, so these
runs compare the versions, and do not show whether the target (26 us) is met on an idle one. What remains
is flat: garbage collection about 20%, system calls 7%, and about 40 allocations per transaction.

With 3,000 clients in a process, each took 15 KB (8.4 KB of heap, 6.2 KB of stacks) and two goroutines.
An idle client has no timer running.

## A mistake

An invalidated slot remembers the invalidating version, so that a late response cannot store an older
copy. But a full table of subscriptions invalidates with the highest possible version, which would have
kept that key out of the cache for good. That value now only drops the copy.

## Tombstones

With 20 clients, nine in ten copies are invalidated before their next use. Their slots stayed, so each table grew to
every key that its client had read, and the collector scanned them all. A table now purges its tombstones before it grows,
and a search reads an array of 4-byte tags first.

The transaction, not the connection's reader, now stores copies, so an invalidation can arrive first. An invalidation
of an unknown key therefore leaves a tombstone too. Losing one early costs one conflict.

## Sampled admission

**Problem.** In `reassign` a client hits its cache on 10% of its reads. For that, a commit pays 7.5 subscriptions on each of
two servers and four invalidations, each a frame of its own for a client that reads from leaders. A run with a cache of
1 KiB was no slower, and had fewer attempts (1.097 against 1.116).

| option | result |
|---|---|
| Delay invalidations until the client's next response | Not built. It saves only frames, and makes copies staler. |
| Cache a sample of the keys | Not built. One popular key outside the sample would never be cached. |
| Switch on the hit rate | Not built. A cold cache has a low rate too, and would warm slowly. |
| **Cache for a sample of the transactions, while invalidations exceed four per hit** | Kept. |

One read-write transaction in 16 still adds copies, so a popular key gets in soon, and its hits end the sampling. Data that
nobody overwrites causes no invalidations, and is always cached. So is everything that a view reads.

| setting | | always | sampled |
|---|---|--:|--:|
| 5 servers on 6 cores, 1,024 in flight | txn/s, thousands | 22.9, 24.8, 25.1, 27.0 | 26.2, 26.8, 27.5, 28.3 |
| | server CPU, us | 226, 223, 210, 200 | 208, 204, 198, 193 |
| | attempts | 1.134, 1.130, 1.127, 1.122 | 1.111, 1.110, 1.106, 1.101 |
| | p99.9, ms | 159, 152, 154, 142 | 174, 176, 167, 138 |
| 15 servers, 5,000 txn/s | frames per commit | 46.1, 45.5 | 40.8, 40.4 |
| | client CPU, us | 484, 481 | 421, 428 |
| 5 servers, 10,000 txn/s, 0.25 ms delay, with the fix below | p99, ms | 15.4, 27.7, 37.6 | 17.4, 24.3, 34.3 |

The reported hit rate of these runs falls from 5 to 11% to about 1%. With one client it stays above 80%.

**A mistake**, which the p99.9 row shows: the cache had also served the rerun after a conflict, which now took two more round
trips. A run that skips the cache therefore hands its bodies to its rerun.

## Later changes

The open-addressed table was [replaced](client-cpu.md#third-round-deletions) by a Go map and a slice. Sampling went from one transaction in 16 to one in 64, which
lowered the invalidations of `regional` from 0.23 to 0.07 per commit. Each is a frame of its own for a client that talks to many leaders.
