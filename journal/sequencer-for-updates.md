# Plain updates keep their locks

## Question

A design review proposed to send contended updates through the [call sequencer](call-sequencer.md), as calls whose function runs in the client. That would delete the front end's lock queues, copies and redirects,
prepared values, dependent votes, and the batches of both clients. It was to be accepted only if it met the existing limits on hot objects.

## Prototype

It is commit 0da134a, which the next one reverts. `SEQUENCED_UPDATES=1 go test ./internal/testing/sim -run ...` uses it. The sequencer, the overlay and the commits are the real ones. The turn goes to one connection at a time,
for up to 64 updates, and each such grant costs that client's round trip. In these ways it is better than a real one could be: an oracle finds the contended key, a grant has every object of the overlay and of the leader,
and a run after a fetch needs no new grant. Updates with scans or counters still use the locks. It takes the hot objects of other shards with the sequencer's lock after a refusal, not in ascending order as proposed.

## Results

The simulator's existing tests, seed 1, at the same commit.

| | locks | sequencer | limit |
|---|--:|--:|--:|
| One depot, 2,000 a second, grouped: p99, ms | 39 | 42 | 250 |
| ... scattered | 126 | **76** | 250 |
| ... with changing trucks | 227 | **114** | 250 |
| Scattered at first, 444 a second, 6 ms | 1,088 | 1,149 | 2,500 |
| Loaded machines: 444 a second at 6 ms | 626 | 603 | 1,500 |
| ... 40 a second at 12 ms | 340 | 388 | 600 |
| ... 40 a second at 24 ms | 1,497 | **2,050** | 2,000 |
| An overloaded object with a cold read per run: commits a second | 337 | **96** | 295 |
| Pairs of 32 objects, 4 and 10 ms each: functions at once | 8.6 to 10.7 | **0.9 to 1.7** | 6 |
| 32 workers on pairs of 32 objects, 21 ms each: commits in 5 s | 1,845 | **1,160** | 1,600 |
| 100 workers on pairs of 4 objects, 2 ms each: commits, errors | 5,933, 0 | **2,395, 296** | no error |
| Cliffs in `bench mixed`'s applications 1 to 30, simulated | 0 | 0 | |

A first version needed a new grant after each fetch, as the proposal would without a perfect prefetch. Its first four rows were 42, 314, 1,399 and 2,113 ms with 20% refused.

## Decision

The locks stay. On one hot object the sequencer is equal or better, if its prefetch is perfect. But a queue has one turn, and queues that overlap must merge or wait for each other. That costs nothing for functions of
50 µs in the server, and six to ten times for those that take a round trip or milliseconds, where locks on single keys let disjoint pairs run at once. Ordered acquisition of several queues would give that back,
by building per-key locks again. It was not built, and neither were scans and counters in the overlay.

So the two do not compete as before, but form layers: a call queue is one client of the locks. The locks took the review's two other proposals, [admission by measured delay and fair queueing](lock-admission.md).
The expected saving of 3,000 lines did not happen. Without tests, the code of the locks, both clients' batches, dependent votes and the calls' worker grew:

| | 0fde991: lines, numeric constants | now |
|---|--:|--:|
| Front end's locks | 1,764, 44 | 1,832, 45 |
| Leader's locks and dependent votes | 1,204, 18 | 1,201, 15 |
| Go and TypeScript clients | 1,623, 17 | 1,646, 18 |
| Calls | 1,521, 20 | 2,305, 20 |
| All | 6,112, 99 | 6,984, 98 |

Removing single heuristics of the locks, in the tests of hot depots with two seeds, found one without a gain: the prediction of which missing copies a batch will use. It is deleted.
Without the pause for moves the p99 with changing trucks rose from about 210 to 265 ms, without late reads to 350, and without the wait for often written copies to 630.

Applications 5000 to 5049 of `bench mixed`, simulated and without reassignments, had one cliff at 0fde991 and none now. They were not run on real servers.
