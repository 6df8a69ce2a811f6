# Phase 2a to all five acceptors, or to a quorum first

**Problem.** Replication is over half of a commit's messages, and only three of five acceptors are needed.

**Built** (commit 00d2260, reverted by the next). The leader sent each entry at once to the first two live
followers in the layout's order, or to three, and to the rest every 50 ms. An entry that was not chosen
after 5 ms plus two round trips and syncs went to all.

15 servers on separate 4-core machines, 1.8 ms round trip, 5,000 reassignments a second, two runs each in
turn. Figures are those of one of two drivers; its per-commit counts are halved, because they include the
other's commits.

| sent at once to | p50 ms | p99 ms | frames per commit | server CPU per commit |
|---|--:|--:|--:|--:|
| **all four followers** | 25.7, 27.7 | 49.2, 50.4 | 38.2, 37.4 | 2.50, 2.49 ms |
| three | 35.8, 34.8 | 67.1, 70.7 | 34.2, 34.5 | 2.44, 2.44 ms |
| two | 31.2, 30.6 | 54.5, 55.6 | 31.9, 31.8 | 2.45, 2.44 ms |

The guess was a quarter less CPU. The saving was 2%: the entries still have to be sent, logged and applied,
and at this rate most links carry a frame in each flush anyway. Latency rose because the leader now waited
for particular followers instead of the fastest two. That three were worse than two was not explained.

**Choice.** All five.

Once transactions were local, sending to a quorum [did pay](cost-per-commit.md#phase-2a-to-a-quorum).
