# Deferred work shares frames and syncs

## Problem

Decisions, chosen indexes and the entries for followers outside the primary quorum were deferred, but their timer then sent frames and started syncs of its own. With 1,024 shards a few are due in every tick.
One client's commit needs 8.6 frames and 3.6 syncs, and took 13 to 14 and 5.2 to 5.6.

## The rule (a1e80f03)

An `Accept` that nobody waits for has `is_deferred`. It leaves with the link's next batch, its record goes into the next log batch, and so does its reply on the way back. Each waits at most 20 to 30 ms.
`Expedite` ends the wait with an empty `Accept` that asks for a reply. An older server ignores the field and syncs at once, so it needs no cluster version.

Two things had relied on prompt replies. The latency of the other followers now comes from their pings, and a checkpoint waits until no record is deferred.

| per commit | before | after |
|---|--:|--:|
| simulator, 5 servers, 800 txn/s: frames between servers; log batches | 6.57; 3.58 | 5.34; 2.91 |
| simulator, 20 servers, 5,000 txn/s | 9.15; 4.11 | 5.79; 3.04 |
| one client on five real servers, one run each on a busy machine: frames; syncs | 14.4; 5.6 | 10.9; 3.4 |
| the same: server CPU, us; p50 and p99, ms | 2,368; 1.29, 5.0 | 2,080; 1.17, 5.4 |

The p99 without background work fell, and that with it did not. So their ratio passed 2 in a simulator test, and background work now aims at a slowdown of 1.25 instead of 1.3.

## What remains

With that day's other changes, on 16 cores of a shared host:

| | p50, ms | p99, ms | frames | syncs | server CPU, us |
|---|--:|--:|--:|--:|--:|
| one client, three runs | 1.23-1.45 | 3.2-4.2 | 9.0-9.2 | 3.4 | 1,280-1,540 |
| 20 servers, 0.5 ms of delay, 5,000 txn/s, one run | 6.8 | 15.6 | 10.5 | 3.0 | 1,300 |

So the p99 of one client (2.4 ms), the 750 us and the 8 frames are all missed. One client's slowest thousandth takes 10 ms, while no commit took over 4.5 ms at its server in one trace; the cause was not found.
A count of the frames on 20 servers, when there were 15, found 5 for reads that had reached another server than the leader, and 2.25 for invalidations of copies that clients never reused. Both were then reduced elsewhere.
Pings and their replies are 0.9. Those that only measure the round trip could wait for a batch too; that was not built.

## Sending every entry to every follower (commit d777ff8a, reverted by the next)

The other followers can get each entry at once as a deferred message, instead of a shard's backlog after 50 to 150 ms. That is less code, has no bursts in the tick, and makes
[the failover that waits for a checkpoint](failover-waits-for-a-checkpoint.md) pass its test.

With 128 in flight on 8 cores it committed 21,100 and 23,400 txn/s against 20,800 and 20,000, at the same p99. With helper threads it gained about 5%, at the same or a higher p99. It doubles the messages per commit.
Five simulator tests failed with it, on paused followers, slow disks and counts of log batches, and there was no time to find out why. It is worth another attempt.
