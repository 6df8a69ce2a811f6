# Chaos runs, and the bugs that they found

**Problem.** The simulator omits sockets, the scheduler, Pebble, the controller and the production client's
connections. A history alone also cannot show that healthy shards kept committing: the workloads' own
conflicts and lost shards hide a stall. So probes write fresh keys on two known shards, and are excused only
while the schedule has taken a majority of one of them.

All runs shared 32 cores with other work, the first three at load averages of 35 to 240.

## Runs of 30 minutes

20 servers, 256 shards, 500 requests/s, 0.5 ms delay and jitter, 1% loss, 19 kinds of fault.

| commit | seed | commits | faults | longest healthy stall | five promises | watches |
|---|---|---|---|---|---|---|
| 4a6fb81 | 30 | 942,850 | 299 | 3.31 s | held | held |
| eeca8a0 | 31 | 936,168 | 276 | 2.13 s | held | 2 of 58,278 frames broken (bug 6) |
| 005718d | 32 | 948,556 | 290 | 1.88 s | held | held |
| c331aa6 | 33 | 946,201 | 278 | 2.82 s | held | held |

After the fix of bug 6, seed 31 passed 130 s (21 faults) at 23f528b.

## Bugs

| | symptom | cause | fix | after |
|---|---|---|---|---|
| 1 | A partial partition stalled healthy shards until it healed (6.9 s). | A leader with a quorum stayed leader, although some home servers could not reach it. | Relay the link through a third server. | 0.40 s |
| 2 | Clients of an isolated server stalled 2.2 s, and of a stopping one 1.9 s. | They moved only after `ErrUnavailable`, or once the process had ended. | The server marks its responses `is_poor_home`. | 0.43 s; under 0.1 s |
| 3 | Up to 300 ms of extra delay on two servers stalled others 6.3 s. | They kept leading, and coordinators revoked their slow votes. | A distant server hands over, and the vote timeout includes the round trip. | 1.5 s |
| 4 | One-way and partial partitions still caused 3.3 s stalls. | A server that only sent, such as route queries, expected no reply. It never noticed that it heard nothing, and its batches kept it looking alive. | Sending to a server that has been silent for 200 ms expects a reply. | 2.05 s |
| 5 | The client panicked in `chooseCoordinator`. | The routes omit degraded servers, and an overload had degraded all of them. | Use the home server. | |
| 6 | A watch showed half a transaction. | A busy client loaded watched keys straight from a leader that had just been deposed. Nothing validates that read, and the new subscription began after the missed write. | Load through the home server. | |

Bugs 1 to 3 were fixed together, and are told apart only by their kind of fault. Bug 6 came from combining two
features that were each right alone. Five minutes of nothing but partitions did not reproduce it, because the
window is about 150 ms; `TestWatchDoesNotLoadFromADeposedLeader` failed 8 of 8 rounds before the fix, and none after.
The overload bugs are in [overload.md](overload.md). No run found a lost commit, a stale commit or a cycle.

For bug 1, moving leadership off poorly connected servers was considered and not built. It needs every leader to
reach every home server, which a partial partition may make impossible. A relay needs no new safety argument,
because a link already treats loss and reordering as a reset.

Stalls of about 2 s remain in a few pauses and partitions of the second run. Their cause is not known; 2 s is the
limit of a wait at a leader, and of a wait for a route.

## Can a run fail?

Five planted bugs are each caught in 15 s. `read_ignores_prepared_write` escaped without packet loss: with
uniform delay, a `Decide` always arrives before the client's next read. The test now injects 1% loss.
