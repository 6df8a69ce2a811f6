# Should a client talk to leaders, or only to its home server?

**Problem.** Through a home server, a reassignment takes seven round trips: two for each of its two reads
and three for the commit. It takes eight when the home server is a replica of a touched shard and forwards
the commit: 16% of commits on 120 servers, and about 80% on 15. On a real network the p99 is mostly that.
Connecting every client to every leader was ruled out at the start, as 30,000 x 120 connections.

**Built.** A client that makes 50 calls a second fetches the routes, reads from the leaders, and sends a
commit to a server that need not forward it: five round trips. A dispatcher's client, at about one
transaction a second, keeps its single connection. Any server serves any request, so nothing depends on a
route being right.

Separate 4-core machines whose traffic passes through user-space tunnels; idle round trip 1.8 ms. One run
each, figures of one driver, in ms.

| setting | home only: p50, p99 | routed: p50, p99 |
|---|--:|--:|
| 15 servers, 300 txn/s | 17.4, 29.3 | 14.4, 26.8 |
| 15 servers, 5,000 txn/s | 38.4, 73.7 | 36.1, 69.1 |
| 120 servers, 12,800 txn/s | 23.2, 49.7 | 20.2, 55.8 |
| 120 servers, 40,000 txn/s | 70.7, 173 | 138, 303 |

The guess was 30% everywhere. Routing also takes the batching out of the client's link: each read and each
invalidation becomes a packet of its own. At 40,000 txn/s that saturated the drivers' tunnels, whose round
trip rose from 4.5 ms to 25 ms.

**Choice.** Route only while a client has at most six calls in flight. More means a heavy load or a slow
network, and in both one batched connection wins. The first version allowed three per server.

A second mistake: a server accepts an acknowledgement only from the session that committed, so
acknowledgements sent to the home server were dropped, and those outcomes would have stayed on disk for a
day. They now follow the commit's connection.

## The CPU of a routing client

On 15 servers at 5,000 txn/s a commit costs the client about 480 us, for an estimated 5 frames sent and 9 received. Over half of that is system
calls and thread wake-ups, so it depends on frames and little else.

| change | before, us | after |
|---|--:|--:|
| The caller writes its frame, and all the work on allocation in [client-cpu.md](client-cpu.md) | 478 | 489 |
| No invalidations for copies that would go unused ([client-cache.md](client-cache.md)) | 484, 481 | 421, 428 |
| Aligned ticks for all connections, and no flushing goroutine unless several callers were just woken; dropped | 427, 416 | 406, 431 |

A hot key's leader and a busy client's routes had separate code for the connection, the fallback and the cache. The engine now
only names a preferred address, and `routeCall` chooses the server for both.

## With movable objects

Three alternating runs of 3 or 4 s on 32 idle cores; `regional` with declared groups.

| | split reads and chosen coordinator, up to 6 calls in flight | every one-shard request to its leader, nothing else (7c713b9) |
|---|---|---|
| `regional`, 15 servers, 0.5 ms, 8,000/s: p50/p99 ms | 10.7/28.5, 13.6/37.1 (a third run was disturbed) | 8.5/19.2, 8.5/19.7 (the same) |
| ... client CPU per commit | 762 to 769 us | 480 to 489 us |
| `reassign`, 5 servers, saturated (the left column is 141b739) | 26,800 to 30,900/s | 25,000 to 27,300/s |
| `reassign`, 20 servers, 0.5 ms, 5,000/s: p50 ms (likewise) | 9.7 to 10.8 | 11.4 to 11.7 |

The simplest rule wins with locality and loses without: a lone first read then leaves the home connection's batch. So a
read with no sign of locality keeps the limit of six calls and is split, and everything else on one shard goes to its leader.
The client no longer chooses coordinators, which the servers do too.

## One read and one commit

`regional --groups --hot-uniform --concurrency 128` on five servers of a busy machine, so only counts are given. They are per commit, from one run of 6 s each.

| | clients | requests | redirects | KB that servers send |
|---|--:|--:|--:|--:|
| 63d8d07 | 64 | 4.11 | 0.29 | 15.8 |
| [location hints](location-hints.md) and [selected referents](short-path.md#selected-referents), with every read split among leaders | 64 | 2.79 | 0.13 | 11.9 |
| ... but a read without any hint goes to one server | 64 | 2.14 | 0.14 | 11.6 |

- **A read without hints.** Splitting it costs up to three requests, and each directory then asks the same leader. It now goes whole to the leader of its
  first key's directory. That server gets every client's cold reads of the key, so its own hints for the other keys fill sooner than a home server's.
- **Coordinators.** The client chooses one outside the replica sets again, as 141b739 did. With 20 servers a home server is a replica of one of two shards in 44% of the cases, and its
  forward added a round trip to the transfers, which are the slowest tenth. Only requests without locality count towards the limit of six in flight. The gain was not measured by itself.
- **Acknowledgements** waited 25 ms for a request on their connection. With 120 leaders a connection carries five transactions a second, so most would be frames of
  their own: three frames per commit instead of two. They now wait 750 ms, well within the 2 s after which a shard stores an outcome. This was not measured on 120 servers.
- **Direct connections** were limited to 4,096 per process. 64 clients of 120 servers need 7,680, so half of their requests went through the home server. The limit now follows `RLIMIT_NOFILE`.

A long delay shows the sequential hops. With a round trip of 20 ms, the median is now three round trips: the read, the commit and its replication.
`regional --groups --fleet tiny --shards 128 --latency 10ms --rate 80 --clients 2 --client-cache 64KiB --hot-fraction 0`, one run of 15 s each; 141b739 has no groups.

| servers | build | p50 ms | p99 ms | requests | redirects | KB that servers send |
|--:|---|--:|--:|--:|--:|--:|
| 5 | 141b739 | 116 | 244 | 4.08 | | 18.1 |
| 5 | 63d8d07 | 88 | 194 | 3.16 | 0.82 | 28.8 |
| 5 | 40abde7 | 68 | 179 | 2.16 | 0.22 | 13.0 |
| 20 | 141b739 | 164 | 322 | 3.81 | | 26.1 |
| 20 | 63d8d07 | 90 | 210 | 3.30 | 0.95 | 29.7 |
| 20 | 40abde7 | 68 | 197 | 2.18 | 0.22 | 17.8 |

The p99 gained little. On 200 depots, 2% of the transactions rerun after a conflict.
