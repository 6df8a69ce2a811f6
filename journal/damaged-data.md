# Repairing damaged data

**Problem.** Any checksum failure made a server move all its data aside. With one flipped byte on each of three servers, `qgraph verify`
made them do so at once. Three empty disks void a cold quorum, so shards were lost although every object had four intact copies.

**Why the tests missed it.** The simulator's store could not be damaged, and a flipped bit in its log counted the whole server towards the fault
bound. So it assumed the very reaction that was wrong. The process tests damaged one server, and the audit damages nothing.

## Replicas

| option | result (reasoned) |
|---|---|
| Empty only the damaged replica | Three damaged replicas of one shard are still three empty disks. A damaged table index can span every shard. |
| Stop accepting until a checkpoint arrives | Safe, but the shard loses a voter, and then its quorum, which the repair needs. |
| **Keep voting, and replace only the items** | Followers never read items, and promise and log are intact. No Paxos rule changes. |

The leader's checkpoint is usually older than the follower's state, so the follower keeps its applied entries and applies them again.

The simulator found one livelock. A damaged leader waited to hand over to a voter that needed a checkpoint, which that leader could not read.
`YieldToIntactReplica` now resigns in favour of any intact replica with the log, also one outside the layout.

## Pebble

A damaged block fails every compaction of its table, and ingestions that probe it. Writing a new generation beside it is therefore not enough.

| option | result |
|---|---|
| Copy the readable data to a new store | Twice the disk space, and hours for a large store (reasoned). |
| Excise after the repair | The new generation's keys can lie inside the damaged block's range, and one block spans several shards (reasoned). |
| **Excise the block's keys at once, and mark them with a range key** | One atomic edit. The affected tables stay linked in `corrupt-tables/`. |

Wrong guess: that an excision fails if its seek to a bound reaches another damaged block. Pebble 2.1.7 ignores that error and drops the rest of
the table. One of 60 seeds of `TestDamageAnywhereInTablesIsIsolatedAndRepairable` read an existing key as absent. `extendPastDamage` now checks
each bound first. An excision also changes open snapshots, so each snapshot has its own unreadable ranges.

## What no peer can restore

A lost promise or log entry cannot be told from one that never existed, so these have local redundancy: a parity sector per write of the log,
and a copy of each checkpoint record, of the manifest and of `identity`. A lost page of the log after the last checkpoint still forces a rebuild.
Keeping the log's prefix instead would make it an undetected old disk, and three of those can lose a commit silently.

Pebble takes a damaged last manifest record for a torn one, and deletes that record's tables. The server now opens the store read-only first,
and checks that the log continues it.

## Measured

Five servers and 64 shards. Each run inverted one byte on each of three servers, and then verified, wrote and verified again. No run lost a
shard or rebuilt a server.

| byte in | runs | replicas repaired per server |
|---|--:|---|
| a random table, while running | 6 | 0 or 1 |
| a random table, while down | 6 | 0 to 2 |
| the last 3,000 bytes of a table | 6 | 0, 7 or 64 |
| a log segment | 6 | 0 |

Left: damage to only a table's filter loses no key, but is treated like that of its index.
