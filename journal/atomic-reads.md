# Views without a validation round

These were replaced by [rules V1 to V3](views.md). Their code and model are in d8f6cd4.

## Problem

On 120 machines, 6,000 views a second of 113 objects had a p99 of 4.8 s, and took the reassignments with them. The
network's limit there is packets, so the simulator counted frames:

```sh
go test ./internal/sim -run Board -v -board-servers 120 -board-fleet large -board-rate 40000 -board-view-rate 6000 -board-watchers 0
```

| per view, 1 ms round trip | before | after | floor |
|---|--:|--:|--:|
| frames with requests and responses | 314 | 180 | 146 |
| pings and echoes for ballot confirmations | 634 | 1 | 0 |
| all frames | 966 | 188 | 146 |
| messages | 461 | 276 | |
| client requests | 2.02 | 1.1 to 1.2 | 1 |
| runs of the function | 1.024 | 1.003 | 1 |
| p50, p99 in ms, with no CPU time | 8.8, 15.6 | 7.7, 13.3 | |

The views' frames were three times those of all commits, and are now 60% of them. Without leases, strict
serializability needs an exchange with the leader of every object, and 113 objects are on 73 of 120 servers. That is the
floor. The first row is the gain of atomic reads, and the second that of [deferred confirmations](ballot-confirmation.md).

## Options

| option | result |
|---|---|
| One request per server instead of per shard | Not built. The requests of one level already share a frame, and lanes need them by shard. |
| Serve the view from a cache and only validate | Exists, and still costs 146 frames. A board changes six times a second, so the benchmark has under 1% hits. |
| A barrier per home server, shared by its views | Not built. A home server has 50 views a second; a barrier to 119 servers every 25 ms is more frames than they are. |
| Read at a cluster time, as watches do | Wrong. It is serializable, but a Lamport clock does not order two commits by real time: the view can see the later and miss the earlier. |
| Show that every item predates the request | Chosen. |

If an item was written before the request arrived and is still current after it, it was current at the arrival. "Before"
needs no clock: the home server names the last batch that it had received from the leader, and the leader keeps the flush
number of its last 64 writes per shard. The model has a counterexample for each rule that is removed, and
the simulator catches the two planted bugs, `atomic_read_ignores_age` and `atomic_read_not_confirmed`, at seed 16.

- A hot depot is always too new. A traversal reads its single root before anything else, though, so the instant of that
  read can be the view's.
- Confirming each level would take six round trips. The earlier levels are confirmed with the last one instead, by an
  empty validation, which a server of the previous release also understands. It must be answered by the leader that read.
- The read is not atomic if an object changed between the link's last batch and its read. The client then validates,
  as it always did. On a quiet link that window is long, but so are the times between writes.
- A traversal that is not wholly cached rereads from its roots. Mixing copies with reads would need the validation.

The cost: a view that goes on to read more has waited for one confirmation in vain.

## Five servers

`qgraph bench board --view-depots 1 --position-rate 0 --rate 4000 --view-rate 600 --watchers 0 --duration 4s`, on an idle
32-core machine, alternating. The later build has other changes too; without views its reassign p99 was 8.8 ms in all three
runs, against 28.8, 11.3 and 12.0.

| p99 in ms | before | after |
|---|--:|--:|
| views | 81.4, 19.3, 23.4 | 12.4, 10.4, 10.2 |
| reassignments | 51.5, 14.7, 16.3 | 13.2, 10.2, 10.2 |

## Wrong guesses

- `Get` and `GetMany` were atomic reads at first too (b031168, removed in eb9cf2a). That is strictly serializable, but a view
  whose object is overwritten while its function runs was no longer rerun, which `TestStaleReadNeverReachesTheCaller`
  requires. Only traversals are atomic now, so a wide `GetMany` gains just the deferred confirmations. A view of one
  traversal is not rerun in that case either; the client's manual says so.
- Holds were suspected of delaying the writers. Only 2% of views were rerun at all, so the rule for holds is unchanged.
- The first counts showed 290 frames per view, and pushes that rarely shared a batch. The simulator placed replicas at
  random, which makes every pair of servers replication peers. The board test now uses the real placement.
- The ring of recent writes was first started by a shard's first atomic read, with nothing known before it. A short test
  then took 1.84 requests per view. A leader now always keeps the flush number of its last write.
