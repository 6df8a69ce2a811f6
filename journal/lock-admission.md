# Lock requests are refused by their object's measured delay

## Problem

Three estimates refused lock requests: the leader's mean lock time, each queue's grant interval and batch capacity, and each object's time per member. One stall made them refuse a queue that would have
committed ([1](stalled-first-batch.md), [2](false-refusals-of-overlapping-updates.md)), and without a sample they [admitted a whole overload](warm-up-admits-a-backlog.md). All objects shared
[one budget](one-backlog-fills-the-lock-budget.md), and a [paused client](paused-client-blocked-a-hot-object.md) was recognized per queue only.

## Options

| option | verdict |
|---|---|
| Refuse at a third of the timeout, and predict nothing | It is the rule for calls, and for a request with its own `MaxQueueDelay`. As the default for updates it was not built: existing tests have waits of half the timeout and allow no error, such as depots at a 24 ms round trip (p99 1.5 s of 3), and released clients cannot raise the limit. Every refusal of a lasting overload would also take that third. |
| Refuse only at the deadline | The same, but later. |
| **Refuse nothing until a request has waited for a third of its limit. Then keep what the rate of that wait serves.** | Chosen. It still extrapolates, but from one long measurement, and only once the delay is a fact. |

An object may use four times what is left of the budget. A client that lets a lease expire in silence is suspended on all its queues, for twice as long as it has been silent, or until it sends anything, a ping included.
A cancelled update withdraws its request, which would otherwise count for the queue's length. After a slow lock, fast updates get as much time as it has taken, instead of 30 ms.

An update whose function outlasts the longest lease must starve or stall the others. It now fails with an explicit error after two runs without its lock, [instead of running until its timeout](updates-that-outlast-their-lease.md).

## Results

The simulator, seed 1 unless stated.

| | before | after |
|---|--:|--:|
| A new object gets 75 times its capacity: errors after half the timeout | 423 | 0 (0 to 33 in five seeds) |
| Nine times the capacity for 3 s: commits in all | 1,376 | 1,709 |
| ... p95 of the refusals | under 10 ms | **0.5 s in the first second** (p75), then 9 ms |
| 1.5 times the capacity, functions of 2 to 100 ms: utilization | 0.93 to 0.98 | the same |
| 200 workers on pairs of four objects: errors in 10 s | 177 | 0 in 8 of 11 rounds, otherwise 35 to 78 |
| A paused client with 100 slow updates; a backlog beside another object | fail | pass |
| Several slow updates: the worst kind's p99 in the first round with a cliff | 278% of its limit | 107 to 117% (three seeds) |
| 40 a second at 24 ms: seeds of ten with a refusal | 0 | **1**, with 41 of 970 |

## What failed

- Checking every waiting request at each tick refused them at any age, because younger ones pass them in other clients' batches. Only young ones are cut now. The old ones that are passed still expire,
  about 3% of the errors of an onset. Limiting a batch to old requests would halve the rate of a queue that is bound by round trips.
- Cutting the queue only once missed requests whose limits differ slightly: 4,567 late errors in one seed.
- A threshold of twice the limit never triggered below twice the capacity, because expiries cap the queue. It is 11/8, and 1 once the oldest request is about to expire.
- No threshold removed the one seed at 24 ms, where a view stalls the queue and later batches would have caught up.
- Wrong guess: that fair queueing would end the wait for two slow updates. A transaction on two hot objects can still meet one on each.
