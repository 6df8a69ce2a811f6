# What a turn on a hot object consists of

## Problem

At the peak on 120 machines, plain code had a p99 of 0.8 to 2.3 s, nearly all of it in the queues of hot depots. N clients wait N(R - 1/L) if a turn lasts R and
the object gets L transactions a second. The limit of R is one round trip, about 3 ms there, which would give the hottest depot 50 ms.

## Measurement

The counters `lock_turn_*` divide a turn into phases. These are the leaders of the two busiest depots, in one run of each build. Times are ms per turn.

| build | members | turns that commit | client | moves | other shards' locks | copies | reads | handoff | mean wait |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7ac62f6b, noisy hosts | 7.6 | 61% | 9.3 | 4.0 | 2.7 | 6.1 | 1.3 | 0.8 | 878 |
| | 7.7 | 70% | 8.5 | 4.6 | 2.6 | 4.6 | 2.1 | 1.8 | 707 |
| fddb71b4, quieter hosts | 5.4 | 82% | 10.5 | 1.7 | 1.5 | 1.3 | 1.1 | 0.3 | 542 |
| | 5.4 | 90% | 10.4 | 1.5 | 0.6 | 1.8 | 0.7 | 0.2 | 444 |

So a useful turn took 17 to 40 ms. The causes are a few slow machines, not a slow network:

- **Slow servers.** One transaction in ten touches another depot's shard, and leaves a shipment there. A tenth of the servers had 40 to 60% of their CPU time stolen,
  so nearly every move, view or chain of batches met one. Each delay makes batches larger, and a larger batch meets more of them.
- **Slow clients.** In the second run, 89% of the misses fell into five seconds in which two of the 32 drivers had a median of up to 1.6 s.
  Their four clients held each hot depot for most of that time.
- **Leader changes.** The simulator showed a queue that stayed at its former leader for a second. Clients that had four redirects then ignored all for 10 s.

The simulator reproduces the first rows with an exponential delay per host (`hostDelay`): 36 servers, of which a twelfth add 10 ms and a quarter 1 to 3 ms, and 64 clients, of which two
add 20 ms and eight 3 to 4 ms. The round trip is 3 ms otherwise. One depot gets 444 transactions a second for 10 s, with transfers, four exchanges of a truck and three views.
Without transfers, trucks and views its p50 is 270 ms, which is the limit of serving those clients in order. Seeds differ by about 80 ms in the p50.

## Changes

| the hottest depot in that scenario | seeds | p50 ms | p99 ms | refused |
|---|--:|--:|--:|--:|
| before, with the first change below | 5 | 883 | 2,176 | 245 |
| slow shards neither abort nor stop the queue | 5 | 538 | 1,337 | 0 |
| ... fewer moves, the siblings of late reads, and deadlocks with views end early | 24 | 439 | 1,238 | 9 |
| ... without letting the next clients go first while a copy is pending | 24 | 493 | 1,372 | 0 |
| fewer turns for slow clients (a first version; 498 ms without, in these seeds) | 10 | 407 | 1,348 | 2 |

**The queue follows its leader.** A former leader redirects its waiting requests. A redirect has the leader's address, and the client waits for that connection. Requests under a lock
go to the server that granted it. With the leader paused for 200 ms, the p99 fell from 822-892 to 260-304 ms (five seeds, `TestQueueFollowsTheLeaderOfItsHotObject`).

**Slow shards.** These steps were measured without trucks and views, five seeds each, cumulatively from a p50 of 705 and a p99 of 1,932 ms:

| | p50 | p99 |
|---|--:|--:|
| The coordinator is the nearest eligible server. Each batch waits for its predecessor's decision, so a fixed slow one bounded the rate. | 594 | 1,600 |
| A batch is not revoked after 20 ms merely because it has dependents. That had aborted up to eight batches for one slow vote. | 511 | 1,054 |
| A grant that lacks a copy lets the next clients go first. 32 dependent votes instead of 8. Other shards are locked only after three wasted grants, or two foreign writes within 250 ms. | 454 | 1,012 |

No grant waits for an object that is moving, which had taken 4% of the time. The longer timeout first let a deadlock between a batch and a view last 240 ms,
so a leader now tells the coordinator when a batch waits for a shared lock.

**Moves** stop the queue for the slowest of their 20 to 50 shards. They now wait for 16 times the last one's duration, except for an object that consecutive batches write. Objects without a group are not hurried so:
that split a scattered depot's first moves into seven attempts, and raised its p99 from about 70 to 110 ms.

**Slow clients.** The mean wait of a polling system is lowest if each client's turns are as far apart as the square root of their length, so a slow client's request counts as that much younger.
With four clients at round trips of about 250 ms, the depot's p50 fell from 937 to 462 ms and its refusals from 443 to 193 (five seeds). The price is that those clients are refused more often than the others.
Their turns also looked like an overload, and caused the refusal of over 200 other transactions in four of five seeds. They now count as stalls, which left none in ten seeds.

**An update that only reads a scattered depot** locks all its shards at once, and the batch in flight passed those locks ten times in a row. After one wasted grant it now compares its reads again.
In `TestHotDepotsMissNothingAfterALoad` without references, the highest p99 was 335 ms in 80 seeds before that, and 223 ms in 100 seeds with it. The limit is 250, and the median about 135 either way.

**Real processes** were compared only on five cores of a machine with a load average of 50 to 110, so they show little. `bench regional --hot-fraction 1 --latency 1ms --jitter 1ms` at 1,200 a second
missed 814, 149 and 691 transactions before these changes, and 0, 400 and 21 after them, in alternation. One pair at 2,000 a second missed 718 before and 3,772 after.

## Starved clients and restarted leaders

On 120 machines with noisy hosts, 11.5% of the hot transactions then missed, and the client's phase was 85% of the turns. One driver of 32 had a p50 of 440 ms.
The simulator's scenario, with the delays in the first column, showed three more causes. Cells are means of 8 seeds. Starved clients are not counted, except in the last column.

| scenario | change | p50 ms | p99 ms | refused | starved clients' refusals |
|---|---|--:|--:|--:|--:|
| 2 clients add 100 ms and 8 add 20 | before | 694 | 2,381 | 313 | 104 |
| | The mean wait counts only fast clients. | 611 | 2,339 | 168 | 92 |
| | ... and a postponement counts from the request's arrival. | 485 | 2,283 | 112 | 102 |
| 2 clients add 200 ms, 150 a second | with both | 304 | 1,741 | 7 | 44 |
| | ... and no turn for a slow client with less than four round trips left | 191 | 1,235 | 0 | 45 |
| the leader and one more server are down for 3 s | before | 488 | 1,904 | 93 | |
| | A redirect dials its leader again after 250 ms. | 411 | 1,733 | 6 | |

A slow client's first run and its failed batches had made it the oldest, so it passed the queue, once four times in a row. The third change did not help in the first scenario (136 refusals).
A client whose dial had failed sent its requests through other servers for 10 s, and each such turn took 100 to 300 ms. The tests are `TestStarvedClientsDoNotStopTheQueue` and `TestQueueReturnsToItsRestartedLeader`.

In the first of those tests, with two starved clients, the others were refused in 7 of 8 seeds before these changes, and in 3 of 8 after them. A slow client's lease is now at most a quarter of the time
that the others may wait (6 of 24). A batch also counts as slow if any member is, because the oldest may have no estimate (0 of 32). The others' p99 fell from 2.0-2.5 s to 0.7-1.4 s.

These were not kept, and were measured in the first scenario against 112 and 102 refusals:

| | refused | starved clients' refusals |
|---|--:|--:|
| A postponed request goes first shortly before its deadline, and needs only two round trips. | 368 | 83 |
| A slow client's lease ends after 250 ms. It would starve every distant client. | 85 | 124 |
| A slow client's grant waits for all pending copies (12 seeds). | 122 | 107 |
| Every grant does (12 seeds). | 278 | 117 |
| A client with a round trip below a 16th of its time is postponed by at most half of it. In the second scenario, the refusals rose from 7 to 19. | 83 | 101 |

With all changes and other arrivals, the scenario with two servers down had a p50 of 352 ms, a p99 of 1,606 and 101 refusals, so the fall to 6 did not repeat. That run was not traced.
Without a fault or starved clients, the p50 is 214 ms and the p99 1,029, with 6.6 refusals in 4,400, nearly all of the two slowest clients. Before, it was 212 and 953, with 0.2 (four seeds).

Two clients with turns of 200 ms need 45% of the object's time to meet a deadline of 3 s. So either they miss, or the others do.

## What failed

- **No moves at all** were as slow as the pauses: every batch then has several shards, and every view all of them.
- **One move per transfer, at once and without a pause,** gave 569 ms against 538. A shipment is used every 220 ms, and its move takes about 80, so a third met a batch.
- **Not waiting for pending copies** only moved that time into reads under the lock.
- The usage rate that leaders report rises too slowly to find a truck that has just become hot. The front end's own count of writes does.

## What stands in the way

- **The client's round trip is 75 to 85% of a turn.** The next value depends on the last one, and only its client can compute it. Racing two clients per turn would gain about a tenth, for one more run of each function. It was not built.
- **Transfers leave shipments on other shards.** If each moved in its own batch, the p50 would be at best 384 ms instead of 538. A vote with a move can neither have nor be a dependency, so that needs a new safety rule and its model.
- **A slow leader** makes every turn 16 to 35 ms. It keeps its shards as long as its health score is within 20 ms of twice its peers'.
- A view of a depot with shipments on slow shards still stops its queue for 100 to 200 ms.
