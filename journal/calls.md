# Calls

A function runs on a server, but its caller must still learn exactly one outcome, and the result, after any failure. This entry covers the protocol
and the worker. The sandbox has an entry of its own. The figures here precede the [queue](call-queue.md), which has replaced advisory locks for most calls.

## The outcome

| question | choice | rejected |
|---|---|---|
| Where the result is logged | In the vote's part for the call's shard. No Prepare or coordinator changed, and one batch can carry calls of several shards. | In the decision: recovery loses it (`spec/call`). |
| Who resolves an attempt that is in doubt | The client. | The worker: on a server that is cut off it would wait for its whole timeout, while the client can ask another. |
| Where rights are checked | In each transaction. | In the worker's session: its cache and batches serve all callers, so a read may need no request. |
| A key that has moved | A redirect. A client whose fastest call took 10 ms asks for none, and commits on one more shard instead. | Always redirecting costs a distant client a second round trip for each new key. The threshold is a guess. |
| An idempotency key with another argument | An error, as in the HTTP API. | The first call's result would be a wrong answer. |

## Reads and handoffs

A read through the event loop costs two handoffs between goroutines. Three remedies were built in `7c04dc8`, and switched off one after the other on one
running cluster of 5 servers, on an idle 32-core virtual machine. The load was `bench regional --groups --call`; each cell has three runs of 2 s.

| | one client on 50 depots, p50 ms | 1,024 in flight, calls/s | server CPU, µs |
|---|---|---|---|
| all three | 1.33, 1.23, 1.29 | 30,800, 37,700, 35,800 | 568, 506, 507 |
| the loop does not yield its thread to a lone call | 1.57, 1.23, 1.39 | | |
| ... and does not answer committed calls itself | 1.33, 1.22, 1.44 | | |
| no reads from the leader's memory (for one client, nor the other two) | 1.84, 1.82, 1.96 | 25,700, 30,500, 27,600 | 717, 654, 707 |
| plain transactions, for one client with a warm cache | 1.01, 1.14, 1.17 | 23,100, 23,400, 25,100 | 309, 286, 277 |

I expected 50 µs or more from each avoided wake-up. The first two gained nothing measurable, and were removed. Reads from the leader's memory stay. They need a mutex per
partition, and no safety rule, because they are validated like cached copies. Followers are not read: they apply entries up to 100 ms late.

## A burst on a cold object

1,024 concurrent calls on one depot whose trucks were on other shards first committed nothing for 6 s. There were four causes; the figures are single runs on a busy machine.

| cause | fix | seconds without commits |
|---|---|--:|
| A refusal names one shard's keys, so calls queued for twelve trucks, and those batches kept restarting each other. | For a session with 16 waiting requests, the front end counts every written key when it chooses the queue. Doing so always raised the simulated p99 of 50 plain clients from 223 to 254 ms. | 5 |
| The wait for a sandbox instance counted as run time, and a slow run joins no batch. Runs under the lock waited in the same queue. | The wait is discounted, and some instances are kept for runs under a lock. | 3 |
| Dozens of instances were created at once. The shard lost its leader meanwhile, apparently because the event loop got no thread. | A third of the threads may create instances. | |
| Clients then resolved their calls, and each such call failed a whole batch at the vote. | The worker drops a call that its shard is known to refuse. | 0, with the previous fix |

My first guess was the worker's admission control. Changing it did not end the stall.

## What limits a hot object

A batch of 64 took 8 ms on a busy machine: 76 µs per call in the function, 25 µs between two members, and 23 µs from the commit to the next grant. No member read
under the lock. The function alone therefore allows 13,000 calls a second there. The rest of the profile is flat, and mostly allocation. Each call also runs once before it
queues, in parallel, to find its objects. Skipping that run would halve the function's CPU, but each member would then read under the lock; it was not tried.

## Results

At `f1eadec`, with `bench regional --groups --call` on 5 servers of an idle 32-core virtual machine; three runs of 2 s. **The targets of 20,000 calls a second on one depot and
of 100 µs per commit are missed**, and one client is no faster than with a warm cache.

| load | values edited in place | `--json-values` |
|---|---|---|
| One depot without transfers, `--latency 0.5ms`, 768 in flight: calls/s | 7,300 to 8,500 | 4,300 to 5,000 |
| ... from clients 30 ms away | 6,400 to 7,600 | |
| All depots, 1,024 in flight from 8 clients: calls/s | 31,600 to 37,000 | 27,400 to 35,500 |
| ... server CPU per commit, µs | 483 to 536 | 569 to 633 |
| One client on 50 depots: p50, ms | 1.47 to 1.60 | 1.50 to 1.79 |

The last row is above that of the first table. It comes from another machine, and followed the saturated run at once, so the two are not comparable.
