# The runs on 120 machines

The current figures are in [docs/performance.md](../docs/performance.md). This is what the runs taught.

**The network was the limit, in packets.** The guess was that 333 transactions a second per 4-core server would leave
everything idle, and latency at seven round trips. But a commit spreads about 60 messages over 119 links, so few share a frame:
40 frames per commit, 1.6 million a second, each through a user-space tunnel. The round trip doubled under load and the p50 was
79 ms, against 15 ms at a tenth of the rate.

| tried at 40,000 txn/s, no hot depots | p50, p99 ms | frames per commit |
|---|--:|--:|
| the first run: clients route to leaders, one goroutine per socket | 126, 618 | 46 |
| the event loop serves its sockets and paces itself; clients route only with few calls in flight | 79, 197; later 79, 239 | 39; 42 |
| counters, which need one read instead of four | 39, 109 | 36 |

The pacer reacts to a shortage of CPU, not of network, so it does little here. The next step seemed to be fewer links: relaying
through a grid of servers would batch about ten times better, for one more hop.

**Hot depots cannot be faster than the round trip.** With plain code the hottest depot saturated between 12,000 and 16,000 txn/s
overall, that is at 130 to 180 a second. In the first run at 40,000 its queue grew without bound, and hot transactions took 6 s
at p50. Reads whose turn would come after their deadline are now refused, which keeps the others at their usual p50; 1% of those were refused too.

**A false alarm.** The first board run reported that a watcher got a shipment with no value. Only one driver did: it had begun
its load step 3 s before the others, and opened its watches while they were still loading, so those shipments really did not
exist yet. That is inferred from the order of the steps; two later runs on the fully loaded data reported nothing.

**What the check covers.** The final check read all 400 million objects and found each shipment on one truck. It could not compare the
depots' counts with the acknowledged commits, because `bench merge` takes one run, and many had changed the data.

**Builds.** The runs span twenty minutes of development. The scale-out, failure, loss and board rows, and plain `reassign` at
16,000 and 40,000 txn/s, come from builds before the last changes to pacing. Repeating three settings on the later build gave
the same p50 and a p99 8 to 21% higher.

## The second set of runs, after the tuning

The same sizes, on other virtual machines, with the build of c92a508. The earlier figures, for comparison; the sets did not alternate, so
differences below a fifth mean little.

| | first set | second set |
|---|--:|--:|
| counters at 40,000 txn/s: p50, p99 in ms; frames per commit | 39, 109; 36 | 26, 89; 31 |
| plain, no hot depots, at 40,000 | 79, 239; 42 | 57, 205; 35 |
| plain at 12,000 | 20, 63 | 19, 59 |
| plain at 16,000: hot p99 | 4,391 | 745 |
| slowest affected transaction, killed | 222 | 228, 266, 713 |
| the same, paused; cut off | 471; 492 | 299; 494 |
| boards at a fifth: p99 of reassignments, views, visibility | 205, 545, 1,114 | 79, 148, 237 |
| closed loop on 120: plain; counters | 57,800; 140,700 | 60,400; 142,300 |

**A third less CPU moved the closed loop by 1 to 4%.** Servers used under 1 ms of CPU per commit there, about 60 of their 480 cores. That fits the earlier
conclusion that packets through the tunnels are the limit. Relaying through hubs was tried on one machine and lost ([frames per commit](frames-per-commit.md)).

**A killed server with a large heap is a silent one.** Its peers logged the connection resets 190 and 360 ms after the kill of two processes of
7.5 GiB, presumably because the kernel frees a process's memory before it closes its sockets. So the stall after a kill did not fall to the
147 ms of a rehearsal on 60 machines with small heaps.

**Wrong suspicions happen.** In two of three inspected runs without a fault, a server was suspected and some of its shards failed over. No request failed.

**Mistakes in the runs.**

- The wiped server was restarted while its old process still held the port, and exited. Nobody noticed for four minutes, so the board, loss,
  cut-off and last two kill runs had 119 servers. The rebuild was then measured separately.
- The first closed loop on 120 servers used the boards' data, whose references make counters conflict (1.13 attempts): 52,500 and 121,900 txn/s.
  It was repeated on a new cluster with the data of the smaller sizes.
- The first kill began just after an overloaded run, with a p99 of 199 ms before the fault. It is the 713 ms above, and was repeated twice.

## The peak on 400 million objects

The figures are in the manual. These were the previous ones, on 2.27 million objects:

Commit e66f294, on 120 virtual machines of 4 cores with `--memory 8GiB`, and 64 drivers of 3 cores with one client each. Traffic passes through
user-space tunnels that use the machines' own cores: **the round trip is 2 ms at low load, and longer at the peak**. The hosts were contended.

The load is the whole peak: 40,000 reassignments a second in plain code, 6,000 views a second and 30,000 watchers, but on only 2.27 million objects.
Placement had settled at 1.13 to 1.15 shards per commit. Each row is one run of 25 s, merged from all drivers. A miss is refused, or takes over 3 s.

```sh
qgraph bench regional --address $SERVERS --fleet large --steps run --clients 1 --rate 625 --view-rate 94 --watchers 469 \
  --bulk-concurrency 8 --warm-up 10s --duration 25s --part $I/64 --start-at $TIME --json
```

| hot depots | p50 ms | p99 ms | hot p99 ms | misses | view p99 ms | commit to visible, p99 ms | server CPU per commit, us |
|---|--:|--:|--:|--:|--:|--:|--:|
| `--hot-uniform`, from 63 drivers | 45 | 307 | 477 | 307, all on one driver | 218 | 234 | 1,661 |
| `--hot-uniform` | 35 | 146 | 258 | 0 | 103 | 224 | 1,621 |
| Zipf | 39 | 2,359 | missed | 6,795 (0.7%) | 272 | 233 | 1,645 |

**Mistakes in the run of 84b5b19.**

- A driver needs 10 to 25 s to open its watchers, and the gaps between runs were 10 s. So the run that was to settle placement, the second run of plain code and
  most of the Zipf run never started. The 14 drivers that did run Zipf had 3% refusals, while a function was deployed and 50 drivers disconnected. Which of these caused them is unknown.
- The run with faults lasted 480 s, and its drivers' reports were lost: they exceeded the size of one transfer, and the machines were released before I had checked it.
  So were the closed loops. Only the history checker's summary and the servers' logs remain, and they do not say when its probe stalled for 11.7 s. The failed pairs were neighbours on the
  ring, and two further servers were reported slow at the end.
- Two servers that were emptied together had 27 and 22 of their 43 replicas after 105 s under load.

**Twenty machines.** An earlier build, offered 100,000 txn/s, committed 50,000 to 59,000 in plain code and 65,000 with `Call`. Writing sockets on other threads gained nothing there.
