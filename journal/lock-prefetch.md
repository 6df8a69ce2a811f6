# Reading other shards before a lock's grant

[Lock handoff](lock-handoff.md) has replaced this design, which is in 533a87a.

## Problem

On 120 machines at 40,000 reassignments a second, `bench regional --hot-uniform` missed the 3 s deadline for 1.7% of the hot transactions, although each
hot depot got only 40 a second. Round trips took 10 to 15 ms under that load, and two or three times as long on some machines.

With N clients, each millisecond under an [advisory lock](advisory-locks.md) adds N to a saturated queue. `TestHotDepotsMeetDeadlineOnLoadedMachines` reproduces it:
64 clients, one transaction in ten with a cold depot's truck, views, automatic placement, and 1% of the messages eight times as slow.
At a 24 ms round trip a lock lasted about 50 ms, of which the client took 32. Nearly all the rest was the front end's reads of referenced objects on other
shards, and its comparisons there. A transferred shipment stays on its old shard for seconds, and every grant for its truck waited for it.

## Decision

The front end on the hot object's leader keeps copies of other servers' objects (`home/lock_copies.go`), and reads them in the background for
the next four locks in the queue (`home/lock_prefetch.go`). It sees the queue's commits, so it knows which copies they supersede. A grant waits for a
missing copy only if recent batches have used such objects. The commit validates every copy, so safety and the clients are unchanged.

`go test ./internal/sim -run LoadedMachines -v -args -seed N`, seeds 1 to 4, 8 s each:

| Rate per depot, round trip | before | after |
|---|--:|--:|
| 40, 12 ms | p99 262 to 854 ms | p99 248 to 280 ms |
| 40, 24 ms | 10 to 18% miss | no miss, p99 0.9 to 1.1 s |
| 444, 6 ms | 20 to 27% miss | no miss, p99 0.7 to 1.1 s |
| 444, 12 ms | 64 to 72% miss (two seeds, with 20 times the views) | **3 to 8% miss** |

## Gain of each step

The steps are cumulative, at 444 a second and 12 ms. Seeds differ by more than most single steps.

| | miss |
|---|--:|
| copies and prefetch; the location cache overrides a waiting request's shard (one view a second) | 26 to 37% |
| read again after each write, and ignore a read that overtook the `Prepare` (0.3 views a second from here on) | 16 to 38% |
| drop prepared copies after a failed commit | 11 to 18% |
| refresh a request's own reads every 10 ms instead of 100 | 0 to 8% |

## What failed

- A lease of six round trips instead of two removed most expiries, but not the misses (0 to 20%): waiting for a late commit costs as much as its rerun.
- Waiting for missing copies at half an expected use instead of one gave 2 to 21% against 1 to 10%. The slowest of several reads takes over two round trips.
- Skipping the other shards' locks for a member that had failed once changed nothing.
- Copies of a scattered depot's trucks were mostly stale, and raised that p99 from 223 to 790 ms. A batch that writes a frequently requested key of another shard uses none.

## What remains

One failed batch aborts the three to seven that have read its prepared writes, and their reruns lock the other shards first. The causes are a
cold truck's own writers, moves, and views' shared locks. Larger batches fail more often, so a queue at 444 a second and 12 ms does not recover.
