# Which of the server's optimizations stay

**Problem.** Lanes, memory prefetching, huge pages, pools and a private hash table cross many packages, and most had been measured only
together. The rule is that each stays only if it is worth 10% by itself.

Each was disabled in the servers by an environment variable, on top of b3e6eb5. The driver had the default garbage collector and no huge
pages, as it always has. `mixed` was not measured.

## Settled placement

`qgraph bench regional --groups --hot-uniform --server-cpus 4 --warm-up 4s --duration 3s` on an idle 32-core machine. The two
concurrencies ran at the same time on separate cores. Medians of three runs; with all switches inactive, such medians varied by about 5%.

| without | 256 in flight: txn/s | server us | 1,024 in flight: txn/s | p99, ms | server us |
|---|--:|--:|--:|--:|--:|
| nothing | 16,000 | 295 | 23,000 | 116 | 293 |
| lanes | 15,100 | 323 | **19,400** | **164** | 263 |
| huge pages and the prefaulter | 15,100 | **331** | 21,100 | 131 | **328** |
| prefetching | 15,500 | 311 | 22,000 | 121 | 301 |
| `hashtable` (built-in maps) | 16,100 | 308 | 22,700 | 116 | 292 |
| free lists and accept buffers | 16,400 | 308 | 22,200 | 120 | 294 |

## Objects that are not placed

That table alone would delete prefetching and `hashtable` too, and for ten minutes that was the plan. But a settled commit touches one
shard, and any other touches four. Five servers and the driver shared four cores of a busy machine, with 1,024 in flight. Server us per commit:

| without | `regional` with placement off, runs in turn | `reassign`, beside an unchanged cluster (one pair) |
|---|--:|--:|
| nothing | 675, 488, 610 | |
| prefetching | 659, 730, 709 | 626 against 443 |
| `hashtable` | 512, 687 | 495 against 383 |
| free lists and accept buffers | 556, 528 | 415 against 426 |

These figures are noisy: in the second pair the driver's own CPU also differed by 18%.

## Choice

| | verdict |
|---|---|
| Free lists, accept buffers, pooled commits | **Deleted** (322ee65), with 4 constants. No cost shows above. In a later profile of `reassign` on the idle machine, allocation had 8.2% of the time against 5.6% in 141b739, so up to 3% of that workload may be their cost. |
| Lanes | Kept: 19% more throughput at saturation, for 11% more CPU per commit. |
| Huge pages | Kept: 12% of the CPU. The prefaulter was not measured alone again; see [tail-latency.md](tail-latency.md). |
| Prefetching | Kept. It gains only 3 to 5% once placement has settled, but 16% with placement off, and more on `reassign`. |
| `hashtable` | Kept **against the rule**: it shows no gain on `regional`. It is what makes a lookup prefetchable and iteration deterministic, and `reassign` must not get slower. |
| The tables of the cache and of subscriptions | Not measured. |

## Mistakes

The first series measured nothing: the cluster launcher removes every variable that starts with `QGRAPH_`. It gave the noise figure above.

## Second round

With [intents](update-intents.md), on an idle machine. Every process reread a file of switches, so one cluster served all rows: two runs of 2 s each in turn, with 1,024 in flight
and `--hot-uniform`. Cells are thousands of txn/s. Runs without any switch differ by up to 8%.

| without | `reassign`, 5 servers | `regional --groups`, 5 servers | `regional --groups`, 20 servers | verdict |
|---|--:|--:|--:|---|
| nothing | 43.8; 47.3 | 44.2; 44.9 | 50.4; 51.5 | |
| lanes | | 34.0; 32.9 | never forked | kept: 33% |
| prefetching | 42.5; 45.3 | 46.1; 42.9 | 48.8; 52.4 | kept **against the rule**: 4% of `reassign` and 7% of its CPU, which is already behind 141b739 |
| the client's pool of transaction memory | 44.8; 44.6 | 43.9; 41.1 | | kept: 12 to 16% of the client's CPU |
| the client's batch delay | 45.9; 45.5 | | | kept: 24% of the client's CPU |
| the pacer | 38.4; 44.7 | | 51.1; 49.5 | kept for [120 servers](cost-per-commit.md#pacing) |

On those 20 servers, a fixed interval of 1 ms committed 46,100 txn/s and one of 2 ms 40,400. Sending every request through the home server saved the client 4 to 9%
of its CPU, and cost the servers 7 to 12%.

### One hash table

The cache, the subscriptions, the client's cache index and both tables of location hints now use `hashtable`, which fills to three quarters instead of half. A slot of
the cache grew from 40 to 48 bytes. Built-in maps had 12 of the client's 213 us in a profile of `regional`. The change was not timed by itself.

### Constants

| deleted | replaced by | cost |
|---|---|---|
| Ten sizes of prefetch windows and byte limits, and seven literals | one window of 32 and two limits | not measured alone; part of the final figures |
| The pacer's gain | on or off; 31 us of excess delay already gave the full interval | the same |
| Its sampling interval, and three deferrals | multiples of `BackgroundPeriod` | 50 instead of 40 ms between samples; the deferrals are unchanged |
| Its cache of open files | opening the file for each sample | 40 more opens a second on a busy server |
| Two bounds of the client's arena | one chunk size | a small transaction keeps 8 instead of 3 KiB |
| The smoothing and the threshold of inputs per flush, and a second idle fraction | [two thresholds of time](lanes.md#forking-by-time) | none seen |

By the review's grouping, pacing and batching had 27 constants and has 12, four of them multiples of one period. CPU and memory had 39 and has 22: 9 for lanes, 4 for prefetching, 4 for huge pages, 2 for pools,
and one each for the hash table, epoll and io_uring. That misses half by three.
