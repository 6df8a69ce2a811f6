# Commit times, and snapshots in real-time order

This replaces the markers of [snapshots](snapshots.md), and the reply times of [watch order](watch-order.md).

## Problem

One client wrote 1, 2, 3... to four keys in turn, and an export held 462, 468, 469 and 471. Each shard took its marker at
another instant, and the selection excluded only transactions that shared a shard with an excluded one. That is a prefix of some
serial order, but a state that never existed. `TestExportIsAPrefixOfTheRealTimeOrder` failed 6 of 6 runs on 141b739.

## Why the simulator and the audit missed it

Both checked the weak promise that the design made, instead of what a user expects of a backup. The simulator removed all
real-time edges and all views from the history before it checked a snapshot (`relaxHistory`). The audit compared an export with
the write dependencies only. Both now treat a snapshot as one more view.

That was not enough for the audit. With its 64 shards all markers are requested at once, and 141b739 passed 15 exports, and 14
more with a new workload of independent commits. With `-- --shards 1024` it failed 1 of 4.

## Options

| option | result |
|---|---|
| Take the markers faster | Only narrows the window. Not built. |
| A cut at a commit time, without a pause | The model has a later commit without an earlier one (`BarrierAllowsVotes`). |
| A timestamp oracle, or commit wait | A cluster-wide commit path, or clocks in a safety rule. Not built. |
| Times assigned at the vote's reply, as watches had | Recovery computes another time (`TimeIsAssignedAtReply`), so watches needed bounds. |
| Logged times, and a barrier that pauses votes | Chosen: H1 to H8. |

Choices within it:

- **One clock per process, carried by link batches,** instead of one per shard and a time in every message. A read's response, a
  `Prepare` and a validation then need no field, and no path can forget one. Clients get only the highest *commit* time. The highest
  time may come from a server whose clock jumped and which then died, and a client that kept it would be refused for good.
- **A restart raises the commit clock to its limit, and not cluster time.** Otherwise each quick restart would shorten retention periods by up to 1 s.
- **A first round without a pause.** A barrier that is repeated while a server is down would otherwise pause all others each time.
  The round also measures the timeout: a fixed 50 ms never completes with 80 ms round trips.
- **The leader of shard 0 coordinates,** so the limit of one barrier a second holds for the cluster and not for each home server.
- **Changes stay in memory, per pin.** So a backup still starts again when a server with pins dies. A change log on disk would end that.
- **`verify` takes no barrier.** It compares replicas at one log index, and confirms each dangling reference in a transaction.

## Upgrades

An old replica would encode outcome records without the time, and `Floor` entries name their byte offsets. So times are off at
version 1. A clock starts at version 2 or when it hears a time, so no server without times gets a message from one with them. An earlier
vote counts as time 0, which holds the resolved time until it is decided. Watches keep the reply times until then, and
load again once. Publishing only bounds at version 1 would be less code, but under load no cut lies outside all bounds. Exports
wait 10 s for version 2, and then fail.

The audit ran for 80 s across a rolling upgrade of five servers from 141b739: 3,736 watch and export states, no violation.

## Cost

Five servers and 1,024 shards on one machine with 32 cores, under a load average of 50 to 100 from other work, so all figures are rough.
The pause is `vote_pause_microseconds` per `vote_pauses`, with `qgraph export` in a loop for 18 s.

| `bench reassign --fleet tiny` | barriers | void | mean pause |
|---|--:|--:|--:|
| none | 18 | 0 | 0.9 ms |
| 3,000 a second | 18 | 0 | 3.2 ms |
| saturated | 17 | 0 | 6.2 ms |
| 200 a second, `--latency 40ms --jitter 10ms` | 1 | 0 | 93 ms |

Server CPU per commit, in µs, saturated, with `--hot-fraction 0 --server-cpus 2`. b691554 is the commit that added the times. Alternating
runs mostly measured the other work, so the two then ran at the same time.

| runs | 141b739 | b691554 |
|---|---|---|
| alternating | 274, 365, 374, 373 | 344, 373, 372, 346 |
| simultaneous | 467, 425, 435, 423, 410, 432, 452, 413, 439 | 486, 450, 430, 447, 445, 428, 474, 434, 445 |

The median simultaneous pair differs by 5% on the servers (-1 to 9%), and by 6% in the client (1 to 8%). Messages, frames and syncs per commit
are equal. A profile attributes 1.5% of the servers' time to the new functions, most of it to finding a vote's dependencies when it
is applied, and 0.4% of the client's. The rest is not explained, and needs a quiet machine.

## What the tests needed

Servers exchange their clocks faster than a client can move between them, so random faults rarely turn a wrong time into a wrong answer.
`sim/time_audit.go` therefore compares the times in the logs. Even so, 2,500 seeds missed `echo_ignores_time_limit` and
`new_leader_ignores_raised_time`. Scenarios with two distant sites, one with a fast clock, catch them within 12 seeds.

A barrier that ignores a leader's timeout passed 400 seeds of those scenarios too. Only the unit tests of `protocol/barrier` catch it.
