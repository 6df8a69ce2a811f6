# The path between the node and the kernel

## Problem

Five servers spent 620 us of CPU per commit, and one client's commit cost 9 ms. A frame passed from a reader goroutine
through a queue to the event loop, and its answer was cloned and passed to a writer goroutine. On these virtual machines
waking a thread costs tens of microseconds, and the Go scheduler wakes a second one to look for more work.

All figures are from `qgraph bench reassign` in runs of 3 to 4 s on shared virtual machines, whose speed drifted by up to
a third between runs. Single runs are marked.

## The loop reads and writes its sockets

`transport.Poller` takes a connection's descriptor out of the runtime's poller into an epoll set of its own. The loop sleeps
in `ppoll`, reads, decodes into one reused `PeerBatch`, and encodes and writes each outgoing batch inside `Send`. Only what
the socket refuses, or what injected delay holds back, is left for later, and the loop's own timeout serves that too.
TLS stays `crypto/tls`: a temporary error leaves its partial record intact, and writes never fail for lack of space.
Handshakes, administrative requests and client frames above 128 KiB stay on the connection's goroutine.

| 8 cores, five servers, tiny fleet, one run each | txn/s | server CPU per commit |
|---|--:|--:|
| goroutines per connection | 4,309 | 1,103 us |
| the loop polls peers | 5,046 | 849 us |
| the loop polls peers and clients | 6,065 | 685 us |
| one client: goroutines per connection | 226 | 12,740 us |
| one client: the loop polls | 203 | 9,331 us |

One client's latency did not improve (p50 4.2 against 4.6 ms), because it waits for the disk.

The descriptor has to leave the runtime's poller, which would wake a thread for each packet even with no goroutine
waiting. That is also what lets a paced loop sleep through arrivals ([flush pacing](flush-pacing.md)).

## Grouping the syncs of one transaction

With five servers, each holds replicas of all four shards of a transaction, and their leaders' entries arrive within about
100 us. The first entry started a sync, and the others waited for a second. A sleep before the sync, in two rounds with one client:

| sleep (plus 50 us of timer slack) | p50, ms | syncs per commit |
|---|--:|--:|
| none | 2.69, 2.14 | 8.4, 7.8 |
| 50 us | 2.22, 1.73 | 6.5, 6.0 |
| 200 us | 2.80, 2.16 | 5.8, 5.7 |

Commit 3277642 therefore started a sync 100 to 150 us after the iteration that needed it. Three alternating pairs gave a p50 of
2.33, 2.03 and 2.16 ms with it and 2.53, 2.56 and 2.14 ms without, and 6.8 syncs instead of 8.2. But five loaded servers were 7 to 16%
slower in all of five pairs, and a hot depot up to 16%, so it was removed.

## What did not help

| attempt | result |
|---|---|
| A writer goroutine, to take the writes off a busy loop (three servers on 8 cores, two pairs) | 9,732 and 10,365 txn/s at 335 us, against 11,854 and 12,732 at 262 and 247 us. Removed. |
| Sleeping in a raw system call, so that the runtime's monitor thread stays asleep | A fifth fewer context switches with 30 servers, and no gain in throughput (one run). It would also hold a processor of the runtime. Removed. |
| Two threads per server against four (30 servers, two pairs) | 1,385 and 995 txn/s against 1,186 and 1,196: noise. |

Not built: reading frames into shared chunks, because one retained log entry would pin a whole chunk; and asynchronous
log writes, which would move the hand-off to a kernel worker thread and hide its CPU from the process. `O_DIRECT` and
`O_DSYNC` are in [the log's journal](write-ahead-log.md). The guess about asynchronous writes was wrong: they were
[built later](single-client-latency.md), and cut one client's latency by a quarter.

## What remains

Thirty idle servers use 1.3 cores (1.6 before; one run each). Their ticks and pings are unchanged.

A system-wide profile of 30 paced servers on 8 cores, as shares of the busy time: TCP sends 21%, the node about 19%, the log
writer 11%, socket reads 7%, the Go scheduler and its monitor thread 10%. With 120 servers a commit takes over 60 frames, because
most pairs of servers have only one message to send per iteration. At about 15 us per frame for the send and the receive,
40,000 txn/s would need 36 cores for the kernel's TCP alone. T4 needs fewer frames per commit, not a faster path.
