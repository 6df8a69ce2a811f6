# Pacing the event loop

## Problem

An unpaced loop wakes for every frame and syncs every entry. That is the fastest way while a core is free. With many servers
on one machine, the wake-ups, one-message frames and syncs use up the CPU, and every hop waits in the run queue instead.

All figures are from `qgraph bench reassign` in runs of 3 to 4 s on shared virtual machines. Unless a cell has several values it is
one run, and differences below a third can be drift. A fixed tick is `pacer.interval` set to a constant.

## Fixed against adaptive

The adaptive interval was first a multiple (the gain) of the loop thread's run-queue delay per wake-up, from
`/proc/thread-self/schedstat`. A process's own CPU use cannot serve: each of 120 servers uses a fifth of a core on a full machine.

30 servers on 8 cores with 0.5 ms of delay, p50 / p99 in ms; and five servers on the same cores:

| | 500 txn/s | 1,500 txn/s | five servers, txn/s | one hot depot, txn/s |
|---|--:|--:|--:|--:|
| no pacing | 77 / 236 | 307 / 1,499 | 8,050 | 1,286 |
| fixed 5 ms | 72 / 99 | 84 / 196 | | |
| gain 4 | 49 / 124 | 245 / 930 | | |
| gain 8 | 45 / 86 | 108 / 315 | 7,447 | 800 |
| gain 16 | 30 / 84 | 71 / 144 | 6,230 | 894 |

120 servers on 32 cores, 0.5 ms of delay, 600 transactions in flight:

| | txn/s | p50, ms | server CPU per commit | frames | syncs |
|---|--:|--:|--:|--:|--:|
| no pacing (the host also took 26% of the CPU) | 1,539 | 330 | 11,185 us | 98 | 7.5 |
| fixed 2 ms | 4,437 | 100 | 5,565 us | 74 | 4.8 |
| fixed 5 ms | 4,391 | 102 | 5,118 us | 68 | 4.1 |
| gain 8 | 5,360 | 80 | 4,529 us | 67 | 4.4 |
| gain 16 | 5,282 | 86 | 4,395 us | 65 | 4.0 |
| gain 8, syncs at least 15 ms apart | 6,816 | 56 | 3,430 us | 63 | 1.1 |

A fixed tick that suits the overloaded machine adds its latency to every hop of a lightly loaded one.

## Two wrong guesses

**Group commit paces syncs by itself.** It does, but at the point where the disk is saturated and each sync is slow. Spacing
the syncs cut their latency from 4.2 to 2.2 ms and freed a quarter of the CPU. They are now three times the interval less 1 ms apart.

**Any run-queue delay means that the machine is full.** Five servers on 8 cores wait for a core too, but their iterations are
long and their frames full already, and a hot depot's rate is bound by the latency of a hop. The first rule cost the hot depot a third.

## The rule

The interval is 16 times the amount by which a wake-up waits longer than it then runs (less 60 us), and at most 8 ms. It is
zero while fewer than four frames would arrive in it, so that another program's load does not slow a single client further.
`qgraph_pace_microseconds` shows it. Without `schedstat`, as on macOS, there is no pacing.

Alternating runs. Both rows were measured with the [grouping of syncs](io-path.md), which a paced loop skipped.

| | no pacing | the rule |
|---|--:|--:|
| 120 servers, txn/s | 1,916; 1,928; 2,209 | 4,933; 5,691; 5,870 |
| 30 servers, 1,500 txn/s, p50 / p99 in ms | 307 / 1,196; 311 / 729 | 92 / 215; 76 / 166 |

The pacer now also spares hot objects; see [frames per commit](frames-per-commit.md).

Without that grouping, five servers on 8 cores are within the noise of no pacing: 9,560, 8,949 and 7,229 txn/s against 7,937, 7,873
and 7,905, and a hot depot 1,682, 1,121 and 968 against 974, 1,171 and 1,632.

The samples are noisy: four of 120 servers showed intervals from 0 to 6.5 ms at one moment. Letting the interval between syncs
fall by only a sixteenth per sample raised 5,259, 6,098 and 5,647 txn/s to 5,864, 6,286 and 6,569, with 2.2 syncs per commit instead of 3.3.

The p99 of 120 servers stayed above 1 s in every closed-loop run. A server whose disk is the limit while its CPU is idle has
only group commit.

A [simpler rule](cost-per-commit.md#pacing) has replaced this one.
