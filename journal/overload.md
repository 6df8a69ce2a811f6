# Overload control

The tests are in `internal/chaos`. Unless stated otherwise, figures come from a machine that other work had oversubscribed two to
seven times, so only large differences mean anything.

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

A fixed queue length was rejected: it would fail clients that have time to wait.

A transaction that also read a lost shard could reserve a depot and never release it, because the failure hid the
grant. A home server now refuses such a read before it sends any part, and a client releases after any failed read.

## The whole cluster at three times its capacity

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
another machine. All three mechanisms are kept, because they act only after 300 ms of standing backlog.

The last design's refusal p99 was 1.4 to 15 s in those runs. At a load average of 13 to 30 it gave 98%, 114% and 59% of a closed
loop's throughput, with a refusal p99 of 0.9, 0.6 and 10 s. It also failed the test in three runs on 14 dedicated cores, whose figures were
not kept.

A burst of 20,000 transactions is served in full if it drains sooner.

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
