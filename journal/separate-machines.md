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

The pacer reacts to a shortage of CPU, not of network, so it does little here. The next step would be fewer links: relaying
through a grid of servers would batch about ten times better, for one more hop. It was not built.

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
