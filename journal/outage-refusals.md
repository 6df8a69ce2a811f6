# Refusals in an outage and at the start of an overload

## Without a majority

**Problem.** With three of five servers paused under 20,000 workers on 8 clients, a refusal's p99 was 0.8 to 2.6 s. A server refuses in one round trip,
but 20,000 workers queue for admission first, and Little's law turns 25,000 refusals a second into 800 ms.

| cause | change |
|---|---|
| The admission queue | A server marks its refusal if it reaches no shard at all. The client then runs 64 transactions as probes and refuses the others, until a request succeeds. |
| A search for a healthy home server hung on the paused ones for 5 s, and every refused transaction waited for it. | Only the first search is waited for, for at most 1 s. |
| A client whose home server was paused rejected the two survivors as unhealthy. | The search accepts them once its home server has failed. |
| Refusals began 2 s after the detection, not after the fault. | 1.5 s, if a majority is unreachable. |

`TestOverloadMajorityPausesUnderManyWorkers` now has 0.29 to 0.31% of refusals over 10 ms, in three runs. The first version of that test measured its own mutexes, so
the figures before and after are not from the same driver.

- A breaker that opens on any run of `ErrUnavailable` was rejected: with one lost shard, it would refuse the rare transaction on a healthy one. So 20,000 workers on the
  lost shards of a partly healthy cluster still queue.
- The first breaker let one probe through per millisecond, and so refused a sequential client just after its server had returned.
- The TypeScript client has no breaker.

## A closed loop that is taken for an overload

Its retries kept the refusals going for good: 77,000 in the 4 s from 2 s after that outage, and 886,000 in one run of ten on 20 machines. The client now queues again
if its refusals double the arrivals. An open loop does not react so. A loop whose workers sleep for long after an error is still refused.

## Four times the capacity

One run of `bench overload` collapsed to 24% of the capacity, with 130,000 operations in the driver. The likely cause is the driver: all its timeouts had one parent context.
In Go 1.26 the collector walks a mutex's whole list of waiters for each stack that it shrinks, which took a quarter of the CPU in a profile of the outage test.
Each worker now has a parent of its own, and none of the next seven runs collapsed. An application that shares one cancellable context among 50,000 calls a second can meet the same.

In two instrumented runs, 99.5 and 99.9% of the refusals took under 10 ms from the call. The rest of the p99 from the scheduled arrival is the generator's lag. The slow refusals are transactions
that were queued in the first 0.4 s, at a rate that then fell. A growing queue is now limited to a third of the deadline instead of three quarters. In one run of three they still exceed 1%.

## Commits of 16 MB

A job whose commits were over 200 ms apart counted as occasional, so they were not spread. Each stalled the event loops, which caused 100 to 250 elections per server in 8 s and a p99 of 483 ms. A request of over
4 MiB is now always background work: no election in the two runs that were inspected, and a p99 of 52 to 105 ms in four runs of five. The fifth had 330 ms. The disk is not the cause: the p99 was as bad on `/dev/shm`. A server allocates about 120 MB for each such commit, on its
event loop. Fewer copies would be the next step.
