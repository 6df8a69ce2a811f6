# Ordering the changes of a watch

## Problem

A board must never show a shipment on two trucks or on none. Its objects are on about 100 shards with
independent logs, and 30,000 boards are open at 40,000 transactions a second.

## Options

Only the last was built; the others were rejected on paper.

| option | why not |
|---|---|
| Reread a validated snapshot after each invalidation | 300,000 frames a second times 100 validations is 30 million shard requests a second, and each reread races the writers. |
| Deliver a transaction once its watched parts and their previous versions have arrived | The starting design. It misses dependencies through unwatched keys. Watch trucks A and B; T1 moves a shipment from A to X, T2 from X to B. They share no watched key, so T2 may be delivered first, and the shipment is on A and B. Inherited vector clocks do not help: they are pruned at a watermark, which says nothing about delivery. |
| A barrier from the home server to all leaders, per frame | Barriers arrive at different times, so T1 can vote after one and T2 before another. |
| Commit times from cluster time, and resolved times from leaders | Chosen. |

Cluster time was already a Lamport clock, so the commit path gains two integers: a time in `VoteReply`
and their maximum in `Decide`. A home server needs no per-transaction state, no key lists and no case
for large transactions.

The first load was expected to need a validated read. It does not: an unvalidated read is a change whose
commit time is only known to be "at most now", and so is a commit that recovery decided. One rule, no
snapshot at or below such a bound, covers the load, every gap and recovery. It cannot starve.

## Details that are easy to get wrong

Each rule was removed in turn, and the simulator's audited watchers ran on up to 1,500 seeds. With all
rules, every seed passes.

| rule removed | result |
|---|---|
| Use the coordinator's commit time, not each leader's time of decision | half a transfer at seed 21 |
| List undecided writes with the resolved time | half a transaction at seed 20 |
| No snapshot at or below the time of the client's reads | half a transaction at seed 7 |
| Confirm the ballot before a time is resolved | not found; a unit test covers it |
| No snapshot within the bounds of a recovered commit | not found; a unit test covers it |
| A sealed vote uses bounds even if `Decide` has a time | not found; it rests on the argument below |

A deposed leader can send its vote reply late, with a time past a recovery's `Decide`. One shard would
then publish that late time while another has published earlier bounds. Recovery commits only after
sealing every vote, so "sealed" identifies this case at every shard.

Undecided writes are listed by key, instead of lowering the shard's resolved time, so that one pending
attempt does not freeze every board that has a key on its shards.

## Measurements

`go test ./internal/watch -run - -bench FanOut`: 30,000 watches of 100 keys and 80,000 writes a second
give 292,000 frames and 942,000 changes a second. Leaders and home servers together need 1.9 seconds of
one thread per second for that, without encoding and system calls, on a machine with a load of five per
core. One system call per frame on each side will cost more, which is why the default interval is
100 ms and not the 50 ms of the pushes.

A first version took 1.1 s to its first frame: a watch that waited for its subscription was not served
again until the client's keepalive.

## Not done

Counters are not watched. Adds commute, so a counter's value is not a function of commit times; it would
need deltas and a load that says which of them it includes. Leaders do not merge the writes of a hot key,
because they do not know where a home server will cut.

## A prefix was loaded from a deposed leader

Seed 873 showed a first frame with an old object beside a commit that depended on its new version. A watch's reads are not validated, so they must
reach the leader to which the session server has subscribed. Reads of keys said so, but scans did not, and a busy client sent them to the leader in its own
routes, which had been deposed. The simulator could see this only once it ran the real connection code, and 300 seeds were too few. Scans now carry the same
flag. A watch also takes no detour in a split cluster any more, in Go and TypeScript, for the same reason; no seed had shown that.
