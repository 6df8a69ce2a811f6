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
