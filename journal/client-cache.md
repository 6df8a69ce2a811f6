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
