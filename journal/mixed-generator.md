# One generator and a sequential model for the simulator

## The problem

20,000 seeds passed on 141b739, which had a write skew without any fault. Each of the eleven workloads used one feature on keys of its own, so no
transaction read a counter and a hot body of one object. No two keys shared a deletion bucket. Faults ended within 4 s and every client error was
excused meanwhile, so a lasting outage could not fail a run. The log audit also skipped single-shard commits, whose entry kind it did not know.

## How to check a mixed history

| option | result |
|---|---|
| The dependency graph of `internal/history` | Blind writes, counters and absences have no known version order, so it checks them only in part. Kept for the scenarios and chaos runs. |
| Porcupine on the whole store | Not built into the simulator. Its time grows exponentially with concurrent and pending writes, and its timeout is not deterministic. |
| **Replay in the order of lock points** | Linear and deterministic. The logs supply the order, and the check verifies it against real time, so it need not be trusted. |

The order also makes the check more sensitive than a search: it reports a read that missed an earlier vote, even if no cycle happened to close. The price is
that a protocol change can make it fail a correct run. That happened three times: a rolled-back `Add` counted as a read; a lane logged a vote one flush
after a snapshot's barrier had counted it; and a batch member read its predecessor's write instead of the store.

## Mixing alone found little

The first version passed 3,600 seeds on code with the write skew, the stale absent read and single-hop relays.

| bug | change | failing seeds |
|---|---|---|
| `dependent_vote_ignores_adds` | Workers start their bursts together | 3 of 2,000 |
| | Some runs use only counters and one hot object | 9 of 3,000 |
| | Advisory locks replaced reservations. The Go client now rereads counters after a grant, and cannot reach the bug | 0 of 4,200 |
| | Simulated clients reuse old answers for counters | first at seed 96 |
| `single_hop_relay` | F servers fail for good, and the others must commit | 1 of 2,000 |
| | Leaders fail first, often with one link left | 7 of 2,000 |
| `inherited_deletion_restores_version` | Clients pause across a failover at a random step | 0 of 2,000 |
| | The network loses every inquiry about one attempt | 0 of 3,000; 2 of 600 forced |
| | Clients pause already at its `Prepare`; workers repeat requests | 3 of 5,000; 19 of 800 forced |

"Forced" runs have only that fault, and only reads, creations and deletions. Guessing did not help with the last bug; counting each precondition did. Of 465 inherited
deletions, 3 were overtaken by another deletion, because recovery was too quick. A view that returns an impossible state needs two more coincidences, and no seed has shown one.
The seeds fail on the step before it: a read passes validation although its object was created and deleted meanwhile.

As features joined the generator, both bugs became rarer again: `single_hop_relay` was not found in seven minutes. Two more changes brought them back.

| bug | change | first failing seeds |
|---|---|---|
| `single_hop_relay` | Probes also go through each faulty server that does not advise its clients to move | 4, 5, 47, 137 |
| `inherited_deletion_restores_version` | A run whose only fault is the stalled attempt always uses the statements of one feature | 101, 158 |

## What else it found

- A server whose one transfer outlasted `--replace-after` counted as lost, which cancelled the transfer, again and again. Transferred bytes now count as progress.
- An isolated server without replicas monitored nobody, and so never advised its clients to move.
- A server with only one-way links took its clients back whenever a path trial got through (seed 26,570 of 284284c). It now stays cut off until
  its links have completed a round trip on their chosen paths. A scenario with those links failed for 4 of 100 seeds before, and for 1 of 800 after:
  there, successive timeouts delay the advice beyond 1.5 s.
- A lock request left out the objects whose group the transaction changes, so other locks refused its commit hundreds of times (seed 38,043 of f0351e1).
- Two wide updates each got the other's prepared write with every grant, from an attempt that was already aborting (seed 43,889 of 8e59c80).
  After many unused grants, a grant now omits prepared writes.
- A late batch of a stopped clone could stop the survivor, if that had reconnected in between: the proof that both ran at once never expired.
  A process that was silent for 1 s must now answer again. A first change only made the memory check wait for late batches; it is reverted.
- A Go watch restarted its load at each timeout of `Next`, and so never got a frame with many prefixes. The load now resumes.
- Two updates under advisory locks deadlocked until a timeout, again and again (seed 11,971 of e66f294). The first one's `Add` waited for the
  second one's shared lock, while the second read what the first had prepared on another shard. A lock that is still being acquired now yields to adds too.
- `cluster forget` trusted the desired replica set of a shard whose servers were all down ([details](forget-agreement.md)).
- Faults of the simulator itself: a backlog limit below the size of one transaction, a client time of 0, a bounded cache that counted as a leak,
  and clock steps in the memory check that kept a slow election from finishing.
- The model rejected a correct history (seeds 33,660 and 33,977 of f0351e1): an update or call without writes read a batch's blind write, another
  write committed first, and the batch committed after the reader's function had returned. The reader had waited for that commit, so it was not stale.
- The memory check left the clients of controllers and commands connected, and counted their sessions as a leak (seed 61,480 of 86c0148).
- The commit table's last row kept a former leader's memory reachable.
- Not fixed: a backlog of transactions that each read most of 21 shards drained at about 12 commits a second, with no fault, and some took 30 s. That was
  before advisory locks. The extra workers that caused the backlog now have a timeout of 1 s.

## Not covered

The model has no sizes, so transactions stay within the limits, and none has 10,000 objects or 16 MiB. No `Put` or `Delete` follows an `Add` or a reference edit
of its key, because the Go client then discards that operation's check.

## 100,000 seeds

Seeds 1 to 100,000 passed at c0d8d71, in 16 minutes on 30 cores. One process per core, with `GOMAXPROCS=1` and 100 seeds each, needs 0.3 s of CPU per seed;
one process for all needs 0.5. On three commits shortly before, about one seed in 16,000 failed, each for a cause listed above.

## The long run

Seeds 1 to 100,000 had no violation at commit c14d624. They took 9 minutes on 30 cores.
