# Refusals after 30,000 sessions have connected

**Problem.** On 120 machines, the first 20 s after 30,000 watchers had connected had 4,000 to 127,000 refusals, although the servers used a third of their cores.

## Which rule refused

One run of 7ac62f6b recorded each server's metrics and some profiles.

- With `Call`, servers refused 59,848 requests in 15 s. The most came from machines that lost almost no CPU time, but had gained sessions. Their event loops took 12 to 30 ms per iteration, so they were saturated, and ran 32 calls at a time.
- With plain code, most refusals were the clients' own. Each driver had a few hundred, and some had thousands, whatever their machine.

So one core was the limit, not three. **Wrong guess:** that the packets of the sessions' moves were the load. The warm-up had only 12% more frames per second.

## Causes

| cause | change |
|---|---|
| A new watcher subscribes to the directory shards of its keys, about 100, and leaves most at once. Each departure visited all the watched keys of that shard, about 3,000. That was a fifth of the event loop's time even after the warm-up. | The leader lists each stream's keys. A brief subscription takes 0.9 us (`BenchmarkBriefSubscriptionToABusyShard`). |
| A client obeys the lowest grant, so one saturated server of 120 could lower its limit to 2. | A server lowers a limit by at most eight times its fraction of that client's requests. Up to eight servers, nothing changes. |
| A lock request states no count of running transactions, so all of its session's waiting requests counted as demand, which no limit lowers. | They do not count. |

The last two were found by reading, and their share of the refusals was not measured.

`qgraph_overload_refusals_by_*` now name the rule of each refusal, and `qgraph_congested_by_*` the reason of each lower limit. The benchmark reports refusals by their message.

## Result

One run of fddb71b4, on hosts that lost somewhat less time:

| refusals, warm-up included | 7ac62f6b | fddb71b4 |
|---|--:|--:|
| plain code | 46,405 | 2,751, all by the queues of hot objects |
| `Call` | 71,627 | 3,019, all in the warm-up |

Of the calls, 1,792 were refused by a saturated server and 1,227 by a hot object's queue. Event loops were still congested for 30 s in all during that warm-up, on 120 servers. A session's move still visits about 100 directory
shards. Passing it the shard of its keys would spare most of that, and was not built.

Directly after a load of 400 million objects, one run of plain code still had 105,967 refusals by clients. The servers wrote 89 kB per commit to disk, and their loops were congested for 444 s in all. A quarter of the drivers had
no such refusal, and others 12,000, whatever their machine. The likely cause is a congested session server, which gets over an eighth of its client's requests and so limits all of them. A client that left such a server, or read from
the leaders directly, was not tried.
