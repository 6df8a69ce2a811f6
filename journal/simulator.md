# The simulator

## Problem

The models check the rules, not the code, and S7-S10 had no model. A chaos run cannot be replayed, and it
reaches a race between `Seal` and `Revoke` rarely.

## Choices

| choice | alternative | why |
|---|---|---|
| One event heap; clients are `iter.Pull` coroutines | Goroutines under `testing/synctest` | The order of runnable goroutines does not follow from a seed. |
| A small file system with dirty sectors | Pebble's crashable `MemFS` | A crash must follow from the seed, and a failed sync must be able to mark pages clean. |
| Each seed enables 15-60% of the fault kinds and shrinks about half of the limits | Everything in every run | With every fault on, the cluster is mostly down and commits little. Not measured. |
| The fault bound over the whole cluster; with moves a faulty server never recovers | The model's bound per replica set | It implies the exact bound and needs no view of the replicas' logs. It gives up more than F lost disks in a run with moves. |

A seed cost 48 ms of CPU at first and 65 ms with the checks and faults below, on a busy machine. Under
`GOGC=1600` a third of the time was system time; a fixed memory limit brought that to about 5%.

## Bugs found

| bug | effect | rate | fix |
|---|---|---|---|
| A transaction read a prepared value, wrote nothing, and validated on another shard before the writer had voted there | Wrong read: half a transaction | 5 in 30,000 seeds | Validate twice. A bound violation after such a read is retried too. |
| A counter's version was the index of its last add, and a failover reordered two revealed adds | Wrong read: one version, two values | 2 in 30,000 | The version is a sum of hashes of all adds. |
| A follower ignored a resignation while installing, or got a chunk after it | No leader after a restart of most replicas | 2 in 200 | Handle it, send no late chunk, and let a pre-vote clear the leader. |
| `Resolve` refused an attempt whose time came from a server whose clock had jumped | An attempt without an outcome | 1 in 200 | Bound such records at the leader instead. |
| A follower's hint was below the leader's log, but it refused the checkpoint because it had that entry | No leader | 1 in 30,000 | Probe at the start of the log first. |
| The leader dropped its log as soon as a checkpoint was installed | One transfer after another | 1 in 4,000 | Keep it until the receiver has caught up. |
| Only the receiver cancelled a transfer | A stall of 30 s | 1 in 5,000 | Tell the sender. |
| Two restarted servers relayed for each other, and each ping of a third postponed their next path trial | No leader | 1 in 25,000 | Time the trials from the start of the suspicion. |
| A voter's installed checkpoint waited for a batch | A stall of 1 s with F others down | 2 in 200 of a scenario | No batching for voters. |
| A removed replica had a stale route, or a dead joint configuration | Its data stayed | 3 in 30,000; 1 in 5,000 | Correct the route; retire on a higher ballot. |
| An idle server missed a layout during a partition | A stale layout | 5 in 30,000 | Ping one server per second, in turn. |
| The checker ignored deletions whose outcome had expired | A false alarm | 2 in 2,000 | Such a key's absent reads have no order. |

The two wrong reads were in the rules without a model. No bug was a breach of S1-S6 or S11-S13. Retiring on a higher
ballot was first only argued in `handleRetire` and simulated; the membership model got that step in the [review](review.md).

Two scenarios were wrong at first. One chose a home server that was cut off from the leader and still
expected a commit within 3 s. Others kept a cache of 4 KiB, and took the resulting refusals for a failure.
The review restored both, see [review.md](review.md).

## How well it finds bugs

The first version passed 10,000 seeds and had no zero counter, which suggested that it was thorough. Planted
bugs showed otherwise. Failing seeds in 1,500:

| planted bug | first version | more faults | log audit, read-write audits |
|---|---|---|---|
| No ballot confirmation | 1 | 7 | 3 |
| No `Seal` | 4 | 8 | 13 |
| A new leader drops read locks | 0 | 0 | 20 in the first 400 |
| A checkpoint omits seals | 0 | 0 | 16 |
| A speculative read is validated once | 0 | 0 | 5 |

"More faults" is uneven links, repeated faults at one protocol step, and a leader that is deposed without
noticing. It helped less than expected: a broken rule rarely becomes visible to a client, because recovery
ends most windows within milliseconds. Checking the rules on the logs themselves helped much more, as did
running 40% of the read-only transactions as read-write ones, which read prepared values.

The planted counter bug once survived 8,484 seeds, so it has a scenario of its own, which catches it within
100. Bugs that need a stale read from a deposed leader remain the weak spot of the random mix.

## Open failures after indexes, queries and the feed

About 30,000 seeds from 10,000 on, at 39fe5b1, had seven failures. Five were inconsistent watches, which no longer occur since [a watch loads only through its session server](watch-order.md). Two remain:

- **Seed 35507:** the builder of indexes still has work 30 s after the faults have stopped. The trace shows it advancing by one key per transaction, so it is slow and not stuck.
- **Seed 35546:** the model reports a stale read of a counter by a transaction that did not commit. An add had changed the counter, and an earlier member of the reader's batch had then
  cleared it. The trace shows that the reader took the counter from its batch and returned after that had committed, and the replay explains every result.
  `findProvisionalReads` excuses only bodies, so this is a false alarm by my reading. Nobody else has checked that, and the model is unchanged.

With the fix, 28,500 seeds of the same range passed. They do not include these two, which are settled in
[slow index drop](slow-index-drop.md) and [provisional counter read](provisional-counter-read.md).
