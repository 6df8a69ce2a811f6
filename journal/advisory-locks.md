# Advisory locks and batches

## Problem

A [reservation](hot-objects.md) gave a hot object to one transaction from its read to its `Prepare`. Any further read in between
lengthened that time. Offered 2,000 reassignments a second on one depot, at a 1 ms round trip, five servers committed 316 to 341 with the
objects on one shard, and 120 to 149 with them scattered, at about 20 runs per commit. That design is in 836a54d.

A discrete-event model without CPU limits compared policies first. On two shards, backoff committed 241 a second, reservations 454,
wound-wait with early release 521, a lock on the write set 968, a chain of attempts per client 1,000, and one attempt per client's batch all 2,000.

## Decisions

- **The front end forms the batches.** A client that formed them would need another round trip under the lock, for the later members' copies.
  A leader that formed them would have to know connections and other shards. So the leader sees one request per client, and both libraries only describe their last run.
- **One queue per transaction, that of its most requested key.** A hot depot's trucks are hot too. Locking in ascending order of shards
  would spread one client's requests over the trucks' queues, and cost a round trip per truck. The other shards are locked in parallel
  afterwards, under wait-die among locks that are still being acquired.
- **Members share one run,** as nested transactions do, so scans, counters and traversals need no second implementation. Each runs on its own
  goroutine, so a panic or a stall stays with its caller.
- **An earlier member's write shows the client's commit time as its version.** The stored version plus one would not do for a key that
  was absent. The commit carries that time (H3), so the real version is higher.
- **An exclusive lock does not delay a view's shared lock.** A reader cannot make the batch stale, so only the batch's `Prepare` waits.

## Gain of each part

`go test ./internal/sim -run TestHotDepotCommitsTwoThousandPerSecond -v`, before automatic placement existed. About 2,975 transactions
arrive in 1.5 s on a depot that was cold, with a 3 s deadline. Each row removes one part. Cells are p50 and p99 in ms, of one seed.

| | one shard | scattered |
|---|--:|--:|
| reservations | 1,541, 2,996; 213 fail | 1,626, 2,993; 2,344 fail |
| all parts | 28, 42 | 110, 295 (208 to 263 over five seeds, with the third fix below and automatic placement) |
| batches of one | 821, 1,552 | 1,902, 2,999; 1,842 fail |
| no referenced objects in the grant | 529, 1,430 | 1,383, 2,734; 527 fail |
| queue chosen by key order | 175, 275 | 1,344, 2,998; 1,072 fail |
| no direct route | 97, 180 | 131, 252 |

## Real processes

`qgraph bench regional --fleet tiny --single-depot --transfer-fraction 0 --truck-transfer-fraction 0 --clients 50 --latency 0.5ms --rate 2000 --duration 3s`
and `clients/typescript/bench/hot_depot.ts 2000 3`, on an idle 32-core machine, three runs each. All commit the 2,000 a second without a miss.

| | p50 ms | p99 ms |
|---|--:|--:|
| Go, `--groups` | 64 to 69 | 114 to 130 |
| Go, defaults: placement gathers the objects during the warm-up | 66 to 71 | 113 to 129 |
| Go, scattered for good (`--no-automatic-placement`) | 207 to 219 | **377 to 406**; the target is 250 |
| TypeScript, one shard | 67 to 93 | 136 to 196 |
| TypeScript, defaults | 75 to 85 | 154 to 176 |

`--latency` does not delay WebSocket sessions, so the TypeScript rows used a server whose `DialLocal` passes the injector to its connection.
That benchmark raises its rate over 3 s, because a member took about 1 ms instead of 0.15 until Node.js had compiled the code.

In the simulator, with the objects on one shard:

| | reservations | now |
|---|--:|--:|
| p99 of the others while one client stalls for 500 ms | 109 ms | 9 ms |
| 5,000 objects with the depot, beside 1,000 reassignments a second | 341 ms (scattered 2,026) | 70 ms (176) |
| An object offered five times its capacity: commits, p99 of cold transactions | 1,345, 8 ms | 1,666, 8 ms |

## Costs

- A client with one transaction at a time gains nothing, and runs its function twice. `qgraph bench hot` fell from 1,866 to 2,283 a second to 1,660 to 1,823.
  With 600 such clients and 2,500 trucks the simulator fell from 298 to 225, because most grants first compare the other shards.
- The first refusals of a sudden overload come late: a median of 4 ms, but a p99 of 2.9 s instead of 11 ms. The time per member is known only once
  large batches have run. An estimate from small ones would refuse bursts that batches can serve.
- One member whose context ends before the commit makes the whole batch rerun (M2).
- The lease has 2 ms more than two round trips, and a leader without other traffic notices an expiry only at its next tick, within 10 ms.

## What failed

- Writers that always waited for shared locks deadlocked with views that waited for their votes on other shards: 599 of 1,997 never committed. An attempt
  that started before the grant is now refused instead.
- Under overload the oldest member's deadline ended in the middle of its batch, which cancelled the batch: 1,034 commits. The front end now refuses members
  whose remaining time is below the expected time of the batch.
- The refresh by vector clock ended runs on cached hot copies before they had written. They then locked only their reads, which failed other clients' batches.
- A connection with an unanswered ping counted as unfit, and every long wait for a lock causes a ping. So over a third of the grants went through home
  servers. I first blamed collisions in the client's table of key counts; an exact table changed nothing.
- A batch's successor locked a shipment of its own stale first run before the batch's `Prepare` for that shipment arrived, and both failed. A lock that is
  still being acquired now yields to such a `Prepare`. The last two fixes together took the scattered p99 from 489 ms, 516 ms and 271 misses to the row above.
