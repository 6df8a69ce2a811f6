# Admission by measured queue delay

This replaces the client's overload detection of [overload.md](overload.md) and [scheduler.md](scheduler.md). It ends [refused-growing-pool.md](refused-growing-pool.md),
and most of [slow-first-refusals.md](slow-first-refusals.md).

A client no longer obeys [the lowest grant of all servers](slow-server-limits-all-transactions.md), and [its default waits](slow-first-refusals.md) are shorter.

## Problem

The client compared arrivals with completions to guess whether a load was an open or a closed loop. A growing pool and the start of an overload look the same, and need opposite
responses. So pools were refused, first refusals took 1 to 2.3 s, and a lost shard made the client refuse transactions on healthy ones.

## Options

| question | option | verdict |
|---|---|---|
| Who decides between waiting and refusing? | The caller, with `MaxQueueDelay` | Chosen. The cost: with the default, a burst that needs over a third of its timeout is partly refused (47 of 4,000 in one simulation, none before), and the first refusals take that third. |
| When is an arrival refused? | Only if the oldest waiter is older than its maximum | Not enough, by argument: waiters expire at that age, so among equal callers the oldest is never older, and every refusal takes the whole delay. |
| | Also cap the queue's length at an expiry | Chosen. It needs no rate. At four times the capacity the median refusal takes no time. |
| | A cap that only falls, or that is scaled to other callers' maxima | Not built. The first refuses a closed loop for good after one stall. With the second, one interactive caller's expiry in a failover would refuse everyone. |
| A waiter expires while no server reports saturation | Always start it | Wrong guess. Servers take about 300 ms to report, so 1,640 transactions ran at once in the model, against a limit of 500. |
| | Start it if the servers have had time to report, or a slot has been held for its whole wait | Chosen. |
| Which requests carry the caller's limit? | All | A refusal after a read or a conflict is late, and wastes that work: a p99 of 336 ms with a limit of 50. With lock requests only, 618 ms. |
| | The first, and a lock request for an object that is known to be hot | Chosen. Under 100 ms with a limit of 25. The others may wait for three quarters of the remaining time. |
| A total outage, with 20,000 workers that retry | Pass the error to the waiters, and remember nothing | Wrong guess: 91% of the refusals took over 10 ms on a busy machine. The circuit breaker had 0.3%. |
| | Also to the excess of the next 50 ms, under the mutex; without it | 7 to 9%; 1.1%. |
| | For 250 ms, without the mutex | Chosen: 0.7 and 0.9%. This is what remains of the breaker, which no response closes any more. |

The lost shard had two causes. Its parked requests filled their client's limit of 4,096 in the server. And a burst of conflicts made an idle server report saturation, so conflicts now count
with the square of its utilization.

Slots are leases of one second instead of cohorts. That reads the clock and takes a mutex: an unloaded admission costs 80 to 95 ns instead of 14 to 20, and each request reads its deadline.
The goal of a cheaper path is missed, by about 0.2 of the client's 50 us.

## The knee

`bench regional --groups --hot-uniform --pin-servers 20-27`, 4 s runs on a busy machine, all with the new admission.

| delay target, tolerated conflicts | in flight | per second | p99, ms | attempts |
|---|--:|--:|--:|--:|
| 16 ms, 15% | 256 | 21,144 | 32 | 1.011 |
| 16 ms, 15% | 768 | 24,940; 27,934 | 91; 82 | 1.045; 1.047 |
| 16 ms, 3% | 768 | 22,895 | 83 | 1.034 |
| 8 ms, 3% | 768 | 22,894; 26,754 | 84; 73 | 1.034; 1.035 |
| 8 ms, 1.2% | 768 | 24,577 | 68 | 1.022 |

8 ms and 1.5% were chosen. A closed loop's mean latency is its size over its rate wherever it waits, so admission can only narrow the tail, and it pays for that with throughput.
The gain is in an overload. In one run each of `bench overload`, the old targets gave 64% of the capacity at 1.55 attempts, and 8 ms with 3% gave 121% at 1.11.

An unsaturated server used to grant each client 64 transactions for itself, so 320 in a cluster of five. At the start of one overload a server had 670 running, and draining their conflicts took a second.
The 64 now apply to the whole client, and the peak was 210 in a run at a third of that rate, so the two are not comparable.

## Results

Alternating runs against the parent commit, on a busy machine. Only the third pair has the lower initial grants. `bench overload --groups --pin-servers 20-22 --server-cpus 1 --duration 4s`, with a maximum of 100 ms:

| | before | after |
|---|--:|--:|
| Goodput, of the capacity that each run measured | 66, 95, 92% | **56**, 98, 97% |
| Goodput per second | 10,325; 12,164; 14,208 | 9,488; 12,032; 11,796 |
| Attempts per commit | 1.38, 1.34, 1.35 | 1.46, 1.07, 1.09 |
| Refusal p99 from the scheduled arrival, ms | 2,638; 56; 123 | 913; 135; 136 |
| The same in the second half | 43, 13, 39 | 100, 101, 101 |
| The dispatchers' p99, ms | 1,237; 1,548; 1,221 | miss; 241; 274 |
| Unknown outcomes | 72, 1, 0 | 0, 0, 0 |
| `regional` with 768 in flight: per second | 32,955; 30,574; 34,410 | 33,867; 25,767; 35,200 |
| ... p99, ms | 63, 65, 63 | 50, 84, 50 |
| ... attempts | 1.037, 1.041, 1.041 | 1.024, 1.022, 1.028 |

Both builds did badly in the first pair, at over 60,000 arrivals a second; the cause was not isolated. Over 1% of a lasting overload's refusals are expiries, so their p99 is the maximum.

In the simulator, with a capacity of 4,000 a second:

| load | maximum, ms | result |
|---|--:|---|
| Four times the capacity for 2 s | 100 | 10,391 commits; 21,523 refusals with a median of 0 and a p99 of 100 ms; no unknown outcome |
| 20,000 at once, and one of three servers dies | 300 | 1,624 commits; the others refused, with a p99 of 300 ms; no unknown outcome |
| The same, and two die | 300 | 899 commits; 18,393 refusals; 625 unknown outcomes and 83 other errors |

## Defaults

A third of the timeout refused bursts that b69ded6 had served, and a lasting overload's first refusals took that third. Now a waiter stays for three quarters of its timeout, and an arrival is refused at once if the
queue's measured rate predicts over half. A client returns at most 100,000 refusals a second, because 20,000 workers that retried at once had used the CPU that its commits needed.

| attempt | result |
|---|---|
| Predicting in the servers' queues too | Closed loops were refused. |
| Measuring the rate over 250 or 500 ms | The same. |

So with hundreds of small clients, which queue in the servers, 84 of 16,000 refusals still took 2.3 s in the simulator.

## Small clients starved calls

On 120 machines, while 30,000 sessions moved to their leaders, about 17% of the calls were refused, and no counter showed it. All calls on a server share one client, the worker. A saturated server lowers
every client's limit equally, which slows no client that runs one transaction, so the worker's fell to 2. The simulator reproduced that with 600 small clients: 388 of 4,000 calls were refused, and no other transaction.
With a minimum of 32, none was. The worker now has [a limit of its own](call-admission.md). A busy server also moves no session, and refused calls count in `qgraph_overload_refusals_total`. That this was the cause on the machines is inferred, not observed.

## Open

- Requests that wait for a leader share one budget, not one per shard. Its excess is retried, not refused (`TestRequestsForALostShardDoNotUseUpTheWaitsOfAnother`, expected to fail).
