# The Go client's data path

**Problem.** A `regional` reassignment cost the driver 160 us of CPU, so four cores limited it to 25,000 a second. The budget was 50 us.
**That is not met.** On a quiet machine it takes 59 to 65 us with 4 clients, and 87 to 96 us with 64.

## Result

`regional --groups --hot-uniform --concurrency 512`, on a quiet 32-core machine. Both drivers ran in turn on 4 cores, against the same five servers (7c76cfc) on 16.
Three runs of 2 s; client CPU per commit in us.

| | 0fde991 | 7c76cfc | txn/s before and after, thousands |
|---|--:|--:|---|
| 64 clients | 104, 107, 107 | 87, 96, 92 | 30, 32, 31; 37, 32, 35 |
| 4 clients | 85, 72, 77 | 65, 64, 59 | 37, 42, 40; 42, 48, 51 |
| 1 client, whose cache is still filling | 77, 80, 75 | 60, 73, 69 | 41, 41, 39; 44, 42, 46 |
| 1 caller | 395, 376, 431 | 318, 349, 378 | p50 1.22, 1.25, 1.38 ms; 1.08, 1.18, 1.27 ms |

A reassignment without a timeout or statistics allocates 10.3 times and 2.6 KB, instead of 15 to 17 times and 4.9 to 6.4 KB. The caller owns nine of the ten.
A rewrite of 1,000 objects allocates 1.4 MB instead of 2.6. `cost_test.go` bounds these.

## Method for the single changes

On the development machine, runs in turn differed by half. So two to four drivers ran **at the same time**, saturated, on the same two cores and against one cluster, each with its own
keys. They then have the same noise. Only the figures within one row are comparable, and 3% is noise.

| change | without | with |
|---|--:|--:|
| Reused transaction state, one pass over references, cached copies overwritten in place, hints looked up once (64 clients) | 144 | 137 |
| **Socket writes back to back** (64 clients) | 137; 101 | 104; 82 |
| ... at 4,000 txn/s with a delay of 2 ms | 273 | 277 |
| **The driver reads each object once** (4 clients) | 72, 56, 57 | 60, 48, 51 |
| All changes of the library, with the old driver (4 clients) | 79, 66, 82 | 72, 56, 57 |
| Responses decoded into shared memory | 63, 59 | 65, 57 |
| Prefetching the cache's and the hints' slots for all keys of a read | 65, 57 | 62, 56 |
| All changes, `--json-values` | 56 | 48 |
| All changes, `--call` | 32 | 31 |
| All changes, 5 rewrites of 1,000 objects a second (ms of CPU in 4 s) | 436 | 340 |

- **The driver's share** is 6 to 12 us, or a fifth to three fifths of the gain with 4 clients. It fetched the trucks and the depot a second time within the transaction, which copied 2.7 KB.
  PostgreSQL's transaction reads each row once. A deployed function runs the same code. The timeout and the statistics of each transaction stay, and cost about 4 us in the profile.
- **Writes back to back.** A connection with one call wrote at once, and another started a goroutine per flush. Now, while 32 calls of the process are waiting, a flush joins one queue, and
  one goroutine runs up to 16 after a yield. In one pair of runs, the servers received 4.9 frames per commit instead of 5.5; I attribute the rest of the gain to warm kernel code, without having measured that.
- **Shared responses** gained nothing measurable. They stay because they are less code, and serve reads of any size.
- In the profiles, JSON values are 9% of the client's CPU and TLS about 6%. A TLS connection still writes from its own goroutine.

## A cache that saves no request

With 12 MiB for the small fleet, one client hit 45% of its reads, and so kept caching. But the shipment always missed, and a cached truck brings no referent, so a commit took **more** requests.
Evictions now count as waste, a client's own invalidations do not, and a hit earns its full credit only if the transaction misses nothing. Sampling begins after 128 lost copies instead of 1,024,
because 64 clients at 5,000 txn/s needed many seconds to get there. These runs were in turn, one each:

| | requests | attempts | client CPU | server CPU |
|---|--:|--:|--:|--:|
| before | 2.37 | 1.061 | 87 | 240 |
| full credit for any read without a request; dropped | 2.37 | 1.058 | 66 | 200 |
| full credit only for a transaction without a miss | 2.12 | 1.016 | 59 | 180 |

The CPU figures of the first row also include the old driver. A cache that holds the whole fleet still fills: after 25 s one client needed 1.47 requests per commit. Until then it is slower than none.

## Round trips

Once a client knows the depot, a reassignment is one read and one commit, each on one shard. The leader adds the first shipment of both trucks, so one of two referents is fetched in vain.
A transfer's read is split between two leaders.

| per commit, after 12 s on 20,000 depots | requests | redirects | frames that servers receive |
|---|--:|--:|--:|
| 1 client | 2.11 | 0.13 | 0.76 |
| 64 clients | 2.02 | 0.40 | 2.58 |

By arithmetic, each of the 64 clients had then met a fifth of the depots, so most of their first reads went through a directory. [location-hints.md](location-hints.md) says why clients share no hints.

## No gain

| | without | with |
|---|--:|--:|
| Prefetching 5 KB of the stack after a wake-up (64 clients) | 93 | 94 |
| That, and the whole transaction and its response (64 clients; 1 client) | 93; 64 | 92; 64 |
| Prefetching only the response | 65, 57 | 65, 58 |
| Copying only the text of references, 0.6 KB less | 48, 51 | 49, 63 |
| Writing every request at once (in turn) | 129 to 173 | 157 |

## What remains

With 4 clients, of 65 us: the kernel 9, waiting and waking 4, the connections 9, the scheduler 2, allocation and collection 7, the application with its context and statistics 9, and 24 in the engine.
No line has more than 2%. In a loop without sockets, the engine with its allocations takes 11 to 22 us, depending on the machine's load, and half as much again in the driver. So the rest is cache misses, not instructions.

I did not replace the generated encoder and decoder. Together they are 8% of the profile, and the simulator, the gateways and the call worker all inspect the messages.

64 clients have 320 connections, so nearly every request is a frame, and the system calls and the readers are over 40% of their profile. An application needs one client per process. Two ideas were not tried: one poller for all
connections, and a caller that reads its own response, which would save a wake-up at a low load.
