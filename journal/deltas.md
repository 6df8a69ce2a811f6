# Deltas in the log

## Problem

A reassignment changes a few dozen bytes of four objects, but its vote had their whole contents, and five replicas logged it: 9.7 KB of log
and as much on the network per commit. An unsafe experiment with deltas had saved 14% of the servers' CPU and 63% of the disk bytes. It panicked if a
base was not cached, and its change log had no values.

A delta needs its base. That conflicts with three things:

- Applying an entry read no item. That is why a damaged replica could vote, and why followers do not read their stores when the data exceeds the caches.
- The change log, pins and a new leader need whole values. Dalmoor always retains changes.
- Replay must not apply a delta twice, or skip one.

## Options

None of the first four was built. Each failed on paper.

| option | why not |
|---|---|
| A Pebble merge operand if the base is not cached | The follower never sees the value, so its change log could not have it. Deltas would end with change retention. Reads, cursors, erasure and the isolation of damage would all have to resolve operands. |
| Deltas queued in the cache, and resolved by workers | The same for the change log. Checkpoints would read the store. |
| Only bases that every replica is known to hold | An exact rule needs a replicated list of the cached keys in each checkpoint. A list that covers 2 million objects is too large, and a short one misses most shipments. |
| Followers always load their bases | Five reads of a store per write instead of one, if the data exceeds the caches. |
| **Followers load a missing base, and leaders avoid bases that are likely to be missing** | Chosen. Safety needs only the first half. |

## Design

A delta entry is the compressed bytes of a vote entry. A replica expands it when it applies the vote, not the commit, and then runs the same code as before.
The first plan was a field in `Write`. That would have reached every user of a vote, and a client could have set it.

If a base is not cached, the replica stops applying. Its state is always that of its applied index, so checkpoints, transfers, digests, pins and the change log did not change.
Paxos did: `Apply` may refuse an entry, an elected replica may have to wait before it serves, and a repair now moves the applied index back, because the repaired cache is empty.

`spec/delta` has 227,480 states and catches nine wrong designs. Among them: a dependent vote's delta from its dependency's write, a delta while an
unchosen vote is its own decision, expansion at the commit, skipping a vote, and a repair that keeps its applied index, as repairs did before.

With fault tolerance 0 there are no deltas. One damaged base would otherwise make all later entries useless, and no replica could repair it.
If all replicas of a shard lose a base that they still need, the shard is unavailable, where it used to serve its readable objects. That is beyond the fault bound.
`TestShardServesIntactObjectsIfEveryReplicaHasLostTheBaseOfADelta` is expected to fail.

## What failed

- **A horizon at the missed version.** At first a follower reported the version of a base that it had loaded, and leaders used only higher ones. Writes in a cycle, as position updates
  are, defeat that: the next base is always slightly newer. In the simulator, with data of several times the cache, two followers requested 2,150 loads for 900 writes, counting repeated
  requests. The limit is now an age that halves with a load and recovers slowly. They then requested 25 loads for 600 writes.
- **No loads during a replay.** Entries were to wait in memory until the server ran. The log between checkpoints can be as large as `--memory`, so the replay now runs the loads, 16 at a time.
- **A leader that never served.** The simulator found it within 30 seeds: a blocked follower was elected, and the followers' timer applied its backlog, which bypassed the start of its leadership.
- **Matching.** Searching only after the first different byte aligned a list of similar references with the wrong element: 88 bytes for a change that needs under 56. Steps that grew
  with the distance missed every match in 1 MiB. Each step length now repeats until it has reached every alignment.
- **The expected gain in CPU.** See below. The experiment's 14% was measured while entries were cloned into fresh memory several times, and other changes had removed those copies.

## Measurements

`bench regional --groups --hot-uniform --concurrency 1024`, five servers on 8 cores and the driver on 8, commit `8571f91` against its parent. Three alternating runs of 12 to 14 s, as median (range).
The two data sets ran at the same time, on separate cores and one disk. The invariants held in all runs.

| data | log | txn/s | p99, ms | server CPU, us | bytes to disk |
|---|---|--:|--:|--:|--:|
| 227,000 objects, cached | whole | 30,090 (28,487-30,109) | 130 (127-138) | 176 (173-193) | 18,229 (18,110-18,361) |
| | deltas | 29,660 (29,131-30,239) | 144 (138-172) | 171 (166-172) | 5,614 (5,609-5,713) |
| 600,000 shipments, 256 MiB per server | whole | 9,878 (8,836-10,501) | 557 (504-569) | 700 (656-753) | 21,232 (20,470-22,301) |
| | deltas | 10,361 (9,063-11,444) | 565 (516-569) | 636 (600-713) | 14,467 (14,200-15,618) |

Deltas save 69% of the disk bytes and 3% of the CPU. Throughput is unchanged, and the p99 with cached data was higher in these runs. Data that exceeds the caches is not slower.
Three later pairs at 256 in flight, on a shared machine, had p99s of 28.8, 24.7 and 22.1 ms without deltas and 30.9, 23.8 and 22.9 ms with them; the CPU was 226, 187 and 176 us against 238, 179 and 168.
The disk bytes include checkpoints, compactions and the padding of each sync. The log alone, in `internal/testing/commitcost`, fell from 9,670 to 2,053 bytes per commit, and the sent bytes from 9,723 to 3,639.

In one profile at 171 us, computing the deltas took the leader 4.4 us per commit. Finding the bases and expanding took the four followers 7.3 us, including cache misses that they used to have when they wrote the items.
One delta of 800 bytes takes 0.2 us for one changed field, and about 1 us for several changes or for unrelated contents.

## Deltas from the client

They were not built. The same profile bounds their gain:

| | saves at most | adds |
|---|--:|--:|
| client | 1.6 us: half of all its copying and checksums | 3.2 us to compute the deltas, and a retained copy of each base |
| servers | 3.2 us of computing deltas, and about 2.5 us of copying and checksums | 0.8 us to expand |

That is about 3 of 277 us in all, and a loss for the client. The 3 us of checking contents would move from the session to the leader. Index entries, moves and the members of a batch need whole values
in the front end, which has no bases. Measure again if clients are behind slow links, or change large values.

## A new leader and a blocked follower waited for each other

A simulator seed left a shard without service for good. A damaged follower had reached its limit of unapplied entries, and refused the new leader's first entry, which the quorum needed. Only a serving leader sent repairs.
Now an elected one does too: its applied state is chosen either way (`TestLeaderThatDoesNotServeYetRepairsABlockedFollower`). Exempting the first entry from the limit would not do, because the follower may lack the entries before it.
