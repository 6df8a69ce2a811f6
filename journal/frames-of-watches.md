# Frames of watches on 120 servers

**Problem.** The peak took 20.5 frames per commit on 120 machines, and each packet there costs the tunnels CPU time, which [inflates the round trip](stable-leadership.md#the-answer).

## The count

Each batch between servers now counts for its most urgent message, and `qgraph bench` prints the causes. `TestFramesPerCommitAtThePeak` simulates the peak's shape. With 120 servers:

| frames per commit | before |
|---|--:|
| with clients | 4.5 |
| replication | 4.6 |
| watches | 5.4 |
| reads | 2.5 |
| commits | 0.9 |
| pings and their replies | 1.1 |
| all | 19.2 |

The first two alone exceed the goal of 8. The watches' frames were nearly all bare: a leader's resolved time for a session server, 20 times a second, without a change.

## Options

| option | result |
|---|---|
| A leader omits bare pushes, and a session server asks for a time when a change waits for it | **Wrong guess.** The simulator had 1.5 frames of watches, and 120 machines had 8.4. Real boards keep watching shipments that have left their depot, so each has many leaders, and asks them all. |
| Bare pushes go through one relay per 32 servers | Chosen. Its cost does not depend on what is watched. A relayed time counts only after the last direct push (`TestRelayedTimesDoNotOvertakeChanges`). |
| Servers advise a session to move to the leader of its calls and changes | Chosen. In the simulator, 13 calls were forwarded instead of 88, and on 60 servers at a tenth of the load the watches had 3.2 frames instead of 4.2. |
| A ping follows four unanswered batches, not one | Chosen. It was not measured by itself. |

## Result

One run of 4cd42714 on 120 machines had 16.0 to 17.2 frames per commit once settled, of which watches had 1.8 to 2.2. The four relays sent about nine times as many messages as other servers.
Visibility had a p99 of 300 ms or more there, on starved hosts, and of 80 to 89 ms in the simulator.
