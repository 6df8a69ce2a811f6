# Overload control

[scheduler.md](scheduler.md) has since replaced the shedding and the client's controller.

The tests are in `internal/chaos`. The first design was measured on a machine that other work had oversubscribed two to
seven times, so only large differences mean anything there. [Admission in the client](#admission-in-the-client) replaced it.

## One hot object

**Problem.** One depot with a capacity of 103 txn/s, offered three times that, committed nothing. Its queue
serves the oldest transaction first, so each turn went to one that was about to time out, or had, and held the
object for up to 250 ms.

| step | goodput |
|---|---|
| Before | 0 |
| Reads carry their deadline, and the leader refuses one whose turn would be too late | 60/s |
| A refusal no longer ends the direct route to the leader (wrong guess) | 62/s |
| A wait of 2 s in the queue is a conflict and not a failover, so it keeps the direct route | 107/s |

A short fixed queue was rejected: it would fail clients that have time to wait. No limit was wrong too. In a simulation of 12,000
transactions without a deadline, the waiting reads used up the leader's budget of requests, and 70 of 1,200 transactions on other objects
were refused. With a limit of 3,000 none is.

A transaction that also read a lost shard could reserve a depot and never release it, because the failure hid the
grant. A home server now refuses such a read before it sends any part, and a client releases after any failed read.

## Shedding requests in the server

**Problem.** The fixed limits admit about 16,000 requests per server. That is seconds of work on a slow machine,
so votes were revoked and transactions timed out after they had used the CPU. Five servers, one thread each:

| design | goodput, by run | timeouts per run | p99 2 s later |
|---|---|---|---|
| Fixed limits | 63% | 1,018 | 2,490 ms |
| Admit 100 ms of work once a backlog lasts | 43%, 45%, 50%, 41%, 54% | 0 to 104 | 30 to 293 ms |
| Also an adaptive concurrency limit in the client | 76%, 49%, 48% | 6 to 274 | errors |
| Also refuse while the request queue stands (the load now has 8 dispatchers) | 23%, 57%, 81% | 30,548, 69, 0 | errors, errors, 11 ms |

Two more runs with fixed limits ended in a client panic (bug 5 of [chaos-runs.md](chaos-runs.md)). The spread
between runs exceeds the differences between designs, so **no gain in goodput is established**, and T9's burst
target is missed. The 81% run had the quietest machine. Refusals took seconds at p99 in every design. The load
generator was itself short of CPU and fell behind, and its lag counts as latency; the test needs a generator on
another machine. All three mechanisms were released (8372233), and are now gone.

The last design's refusal p99 was 1.4 to 15 s in those runs. At a load average of 13 to 30 it gave 98%, 114% and 59% of a closed
loop's throughput, with a refusal p99 of 0.9, 0.6 and 10 s. It also failed the test in three runs on 14 dedicated cores, whose figures were
not kept.

## Admission in the client

These are single runs of `qgraph bench reassign` on an idle 8-core virtual machine, with five servers on three to five cores and the driver on
the others. Its speed drifts by a quarter between runs, and the servers became faster meanwhile, so compare only within a row.

**Problem.** With the released code a closed loop gave 12,600 txn/s at 256 in flight and 14,300 at 4,096, but 7,700 at 16,000, with 1.8 million
refusals. Open loops of 30,000 to 100,000 txn/s gave 7,400 to 10,200, at 1.7 to 3.1 attempts per commit. The servers acted after 300 ms,
when the excess had already read its objects, and so many keep conflicting: in a trace of an early limiter, 1,422 running transactions took 2 s to fall to 1,166.

**Design.** Three separate questions, each with its own file in `internal/txn`:

- *Is the cluster past its knee?* (`congestion.go`) The mean latency of the client's calls, and the fraction of commits that conflict. Calls that
  wait for a hot object or fail are not sampled.
- *How many may run?* (`admission.go`) A limit that is corrected in proportion to the calls in progress, so that transactions that wait for a
  lost shard need no bookkeeping. The excess waits before its first read, where waiting causes no conflict.
- *Queue or refuse?* (`queue_growth.go`) A long queue proves nothing, because a closed loop or a burst has one. Only a queue that keeps
  growing is refused, and then every transaction above the limit is refused without waiting.

| step | setting | before | after |
|---|---|--:|--:|
| A limit once two windows are congested | closed loop of 16,000; the servers had 4 cores before and 5 after | 7,700/s, refusals | 9,200/s, none |
| The baseline is not taken from the first window, which was congested already (wrong guess), and a client's tolerance falls with its share | closed loop of 16,000 | 9,200/s | 16,500/s |
| A limit from the start, 64 or twice the running transactions | 45,000 to 48,000/s offered | 15,800/s, 1.28 attempts | 17,200/s, 1.25 |
| A window without a response raises the limit by a quarter, not twofold; reruns yield their slot; the baseline is the least latency, not the latency at the lowest limit | 200 clients, 36,000/s offered | 4,000/s, 5.5 attempts | 7,300/s, 1.4 |
| Conflicts count only with queueing | 20 ms of injected latency, closed loop of 2,000; 4,180/s without a limit | 2,640/s | 4,220/s |
| Growth at the usual arrival rate must last four times as long | model: the latency steps to 100 ms at half load | 5,654 refusals | 0 |

The worst wrong guess was that a client at its lowest limit cannot be the cause of the latency, and may take it as its baseline. Two hundred clients
concluded that at once, and goodput fell to 1,500/s at 12.9 attempts. A baseline relative to the idle latency fails the other way: servers
that share cores are paced, so their knee is at 15 to 20 ms although an idle commit takes about 2 ms. Hence the absolute 40 ms.

Costs, against the same build without a limit:

| setting | no limit | limit |
|---|--:|--:|
| closed loop of 1,024; of 4,096 | 12,660/s; 14,590/s | 12,350/s; 15,130/s |
| 30 servers on 6 cores, closed loop of 2,048 | 8,320/s | 8,120/s |
| 12,000/s, two servers killed: p99, longest; no error in either | 138 ms, 0.35 s | 147 ms, 0.6 s |
| the same, paused | 187 ms, 2.5 s | 348 ms, 1.0 s |
| 8,000/s with 1% loss: p99 | 112 ms | 105 ms |

**Small and old clients.** Without any shedding in the servers, 2,000 clients at twice their closed loop's 6,100/s got 374/s, against 3,700/s
with the released code. A client with two transactions has too few samples, and cannot go below one. So one mechanism remains in the
server (`home/shedding.go`), on the same two signals with higher thresholds: 7,900/s. Released clients at 30,000/s get 8,200/s, against 4,900/s from
released servers and 4,800/s from servers with only the standing-queue rule.
These refusals take a round trip, and may hit a half-done transaction.

**The generator's lag.** The client refuses in about 0.1 ms at p99, yet the test measured 120 to 146 ms from the scheduled arrival.

| change to the generator | refusal p99 |
|---|--:|
| Cores of its own | 120, 146 ms |
| Idle workers end, and the collector has 300% headroom. Each collection had scanned 20 MB of their stacks for 50 ms. | 17, 16 ms |
| No collection (wrong guess: the page faults of the queue's new stacks are worse) | 25, 68 ms |
| No collection, and the heap is touched beforehand | 1.9, 3.8, 5.1 ms |

An application sees the larger figures if its own process is as cold: the queue holds over a second of work when refusals begin.

**Open.** In 4 of the 10 runs with that generator, the p99 from 2 s after the burst was 70 to 122 ms instead of about 15. The cause is not
isolated; a checkpoint or compaction on the servers' two cores is a guess. A closed loop whose workers keep increasing for 0.6 s past the knee is taken for an overload, and is then refused for as long as it
exceeds the limit. The TypeScript client has no admission control. The client's refusals appear in no server metric.

## Large reads

One iteration of the event loop answered every read that had arrived: 64 reads of 256 KiB made one frame of 16 MiB, and nothing bounded
that below gigabytes. A leader now answers 4 MiB of reads over 8 KiB per tick, oldest first, which also caps them at 400 MiB/s per server.
Scans, and the copies that come with a refusal, are not counted.

## Memory during a long outage

Five minutes without three of ten servers raised the others' memory by 261 and 285 MiB; the same load without a
fault, by 70 MiB. The 8,000 waiting transactions were the first suspect, and cost almost nothing. The heap profile
showed the log that is retained for dead replicas, at most 32 MiB here, which the collector's 300% headroom
quadrupled. Dropping that log would turn every restart into a checkpoint transfer. The collector now grants no
headroom for it: 207 MiB, level after three minutes.

Refusals on lost shards had a p99 of 36 to 96 ms in these runs, beside 92 to 171 ms for healthy commits, and of
6 ms in one short run at 50 txn/s.

## Paused coordinators

With three servers of the system shard and a fourth paused, 12 votes in doubt locked 24 objects, among them 4 of 50 hot depots.
On 14 dedicated cores, 3 votes locked 6 objects and 1 depot.

## Refusals during an outage

The independent audit found that the client's admission refused 54 of 48,107 transactions on healthy shards, 5 s into a power loss of
three of 12 machines. The same client had transactions for the lost shards. The likely cause, which was not traced, is that those occupied the limit while
the queue behind them grew. For 3 s after a call has failed for a server or a shard, a queue now has to pass 4,096 before its growth counts as an overload.

## A full queue of a hot object

The limit of 3,000 at first refused the excess. `bench hot --concurrency 5000 --clients 4` then committed 76 and 130 txn/s beside about 50,000 refusals a second,
where the first release committed 725 with no error, and it broke the rule that a transaction without a deadline waits. The refusal now says whether the read
has time to come again, and the Go client does so after 0.5 to 1 s: 1,662 txn/s and no error (one run each, on a busy machine).

A second reader found that this first version held a transaction's other reservations during the wait: only 240 of 400 transactions on a second object
committed (`TestWaitForAFullQueueReservesNoOtherObject`). They are now released. The same reader confirmed that
`TestOverloadedHotObjectCausesNoRefusalOfOthers`, which had expected refusals on the hot object, is as strict without them: it still fails without the limit.
The TypeScript client does not wait.

## The long overload tests, before servers granted concurrency

These were measured with `go test ./internal/testing/chaos -long -v -timeout 1h -run NAME`, 512 MiB per server, with all processes on one idle
8-core virtual machine.

| NAME | setting | result | T9 |
|---|---|---|---|
| `ServerDies/few` | 7 servers, 20 clients; one server is paused and then killed in a burst of 20,000, of which 10,714 are still in flight | All commit within 0.6 s. At most 104 MiB and 10 sockets more per server. Other load keeps its rate and p99. | met |
| `ServerDies/many` | the same with 400 clients, which queue nothing; 11,882 still in flight | All commit within 0.4 s. At most 134 MiB more. 222 more sockets, at most one per client. | connections missed |
| `LosesItsMajority/few` | 10 servers, 20 clients; 26 of 256 shards are lost for 5 minutes with 20,000 in flight | 6,005 wait throughout. 174 MiB more and still rising; 5 more sockets. 4 objects stay locked. Two servers could not bind their ports again, so this run has no later figures. In a run of 20 s, each transaction ended with one outcome, no healthy one failed, and the refusal p99 was 6.1 ms. | met in the short run |
| `LosesItsMajority/many` | the same for 20 s, with 400 clients | 8,890 wait throughout. 57 MiB and 230 sockets more. 8 objects stay locked, and one healthy transaction fails. Refusal p99 8.1 ms. | connections missed |
| `OneHotDepot` | one object, offered 3 times its 104 txn/s | Goodput 113 txn/s. | met |
| `Healthy/system` | 20 servers, 2,000 txn/s on 50 depots; three servers of the system shard are killed | Healthy shards: 1,645 txn/s before, 1,606 during, no error. No object stays locked. | |
| `Healthy/coordinators` | the same, with those three and a fourth server paused | Healthy shards: 1,620 txn/s before, 1,593 during, no error. No vote was in doubt in this run; one that is keeps its locks. | |
| `Reconnects` | 5,000 clients; all servers restart | Every client has committed after 1.6 s. | |

`ServerDies` now starts 40,000 transactions, so that T9's 20,000 are in flight at the kill. In two runs of each variant on 12 busy cores, 20,973 to 28,220 were.
All ended within 1.3 s, and servers grew by 203 to 248 MiB. With 20 clients, 567 and 4,015 of them failed explicitly, and the other load lost a tenth of its rate.
