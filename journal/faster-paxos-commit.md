# Acceptors reply to the coordinator, or through the leader

**Problem.** A vote takes four message delays: `Prepare`, phase 2a, phase 2b and the leader's reply. In Gray and Lamport's
Faster Paxos Commit the acceptors send phase 2b to the coordinator, which saves one.

**Built** (commit d4d4d5e, reverted by the next). It passes `go test ./internal/sim`; the models were not changed.

- The leader sends the vote's index, clock, time and quorum size when it appends the vote. The first `Accept` that carries
  it names the coordinator, and each acceptor reports there after its sync. The leader's usual reply remains, for lost reports.
- The coordinator only counts. So an acceptor reports only if the configuration names its incarnation, and a leader asks
  for reports only under a chosen, final configuration.
- A vote on a prepared value, and a vote that is its own decision, go through the leader.
- A `Decide` that arrives before the leader knows that the vote is chosen waits until it does.
- Two other mechanisms assumed that a reported vote is one that the leader has applied. Watches had to list unchosen votes.
  The other was missed until the simulator found a stale read: a snapshot's marker had to wait for them.

## Measurements

`qgraph bench reassign --latency 0.5ms --warm-up 2s --duration 4s`, all servers on one quiet 32-core machine, three runs each
in turn. The closed loops add `--concurrency 1024 --hot-uniform`. The first pair of each row ran on a busier host.

| servers, load | reply | p50 ms | p99 ms | frames per commit | server CPU per commit, ms |
|---|---|--:|--:|--:|--:|
| 15, 500 txn/s | leader | 9.2, 8.9, 8.8 | 18.8, 14.7, 14.7 | 66, 67, 66 | 8.8, 8.3, 8.1 |
| | direct | 8.4, 7.8, 8.0 | 14.1, 12.6, 12.9 | 84, 84, 84 | 9.0, 8.1, 8.4 |
| 15, 10,000 txn/s | leader | 22.8, 13.6, 12.7 | 61, 43, 36 | 31, 37, 38 | 1.32, 1.39, 1.41 |
| | direct | 19.2, 12.0, 13.9 | 46, 37, 45 | 35, 44, 41 | 1.33, 1.46, 1.44 |
| 60, 2,000 txn/s | leader | 39.2, 21.8, 20.2 | 101, 53, 44 | 72, 74, 75 | 9.0, 10.6, 10.8 |
| | direct | 23.6, 24.8, 20.7 | 50, 51, 49 | 93, 94, 94 | 10.7, 11.0, 10.9 |

| servers, closed loop | reply | txn/s, thousands | messages per commit | frames per commit | server CPU per commit, ms |
|---|---|--:|--:|--:|--:|
| 15 | leader | 25.4, 34.7, 35.2 | 67 | 17, 16, 16 | 0.63, 0.49, 0.49 |
| | direct | 31.0, 34.6, 33.9 | 92 | 16, 15, 15 | 0.54, 0.50, 0.51 |
| 120 | leader | 4.5, 4.9, 5.2 | 81 | 63, 60, 61 | 5.2, 4.9, 4.8 |
| | direct | 4.8, 4.9, 5.6 | 108 | 76, 77, 73 | 5.1, 5.2, 4.4 |

The guess was 0.5 ms gained and a quarter more CPU. On an idle cluster the gain was 0.9 ms at the median and 2 ms at p99,
since it also saves a wake-up of the leader. CPU grew by at most 5% in the quiet pairs. Under load, or with 60 or more
servers, the gain was lost in the noise, and large clusters sent a quarter more frames.

**Choice.** Through the leader, narrowly. The number that matters is p99 at peak on 120 servers, where no gain was measured
and frames are the main cost. Every feature that reads the leader's chosen index would also have to remember the votes that
others know to be chosen. The 60 and 120 servers shared one machine's cores and disk; on separate machines with
spare CPU, the direct reply may well win, and that was not measured.
