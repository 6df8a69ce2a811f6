# One-machine figures for placement, advisory locks and calls

[The last section](#with-intents) has the runs behind today's performance page. The others precede [intents](update-intents.md).

Each table comes from a new, otherwise idle virtual machine with 32 cores. Builds alternated, and cells list the three runs in order.
Times are in ms, and CPU is the servers' time per commit in us. "141b739" is that release plus the `regional` driver.
Measurements lasted 1 to 3 s, not the 30 s that the method requires of a headline. The invariants held, and misses occurred only where stated.
[The second release's figures](second-release-figures.md) are kept separately.

| target | result |
|---|---|
| At most 1.5 shards per commit without hints | met: 1.23 on 20 servers, 1.32 on 120 |
| 3 times 141b739 at the same p99 | missed: 0.8 to 1.3 times on 20 servers; 0.8 to 1.7 times at equal concurrency on 120 |
| `reassign` at most 5% worse than 141b739 | missed: 45% less throughput at saturation; met at 5,000 txn/s |
| 5 times PostgreSQL at no higher p99, with 100 us of CPU | missed: 1.2 to 1.4 times at a higher p99, with 344 to 636 us |
| Half of PostgreSQL's p50 for one client | missed: 0.9 times plain, 1.2 times with `Call` |
| One depot: 2,000 txn/s at a p99 of 250 ms, and 20,000 with `Call` | plain code meets it only without transfers; `Call` has 2,816 with them |
| A view within 3 times its idle latency; writers' p99 up by at most half | met by 8 of 9 medians, and by 6 of 9 writers' figures |
| A thinking client or an overloaded object does not delay others | missed: p99 of 291 and 1,270 ms |

## `regional` on 20 and 120 servers

A run started `qgraph dev --servers N`, and then one driver per row, so only the row with 256 in flight by Zipf had warm clients.

```sh
qgraph bench regional --address $A --steps load,run --settle --settle-timeout 50s --warm-up 1s --duration 3s  # 141b739: --warm-up 6s
qgraph bench regional --address $A --steps run --warm-up 1.5s --duration 2s --concurrency $C                  # and --hot-uniform
```

20 servers at 7f0fc64. Placement settled at 1.23 after 30, 26 and 22 s. The host was contended in the first pair.

| in flight | 141b739: txn/s | p99 | 7f0fc64: txn/s | p99 |
|---|--:|--:|--:|--:|
| 16, Zipf | 3,900; 4,119; 4,076 | 7.6; 6.9; 7.0 | 4,692; 4,261; 5,175 | 7.4; 8.5; 6.0 |
| 64, Zipf | 8,355; 10,388; 11,754 | 17; 17; 14 | 10,013; 11,092; 12,841 | 18; 17; 12 |
| 256, Zipf | 15,367; 14,634; 16,759 | 537; 397; 561 | 18,492; 18,776; 24,755 | 41; 43; 32 |
| 1,024, Zipf | | | 26,964 (7 misses); 28,517; 35,253 | 508; 565; 463 |
| 64, uniform | 8,886; 10,652; 11,907 | 17; 16; 13 | 11,265; 11,595; 10,453 | 18; 15; 16 |
| 256, uniform | 16,829; 19,918; 22,677 | 38; 34; 30 | 20,098; 20,495; 24,366 | 37; 37; 31 |
| 1,024, uniform | 30,589; 37,066; 41,019 | 106; 86; 81 | 31,692; 32,558; 35,530 | 104; 100; 98 |

20 servers at c0d8d71. Placement settled at 1.23 after 24, 22 and 22 s.

| in flight | 141b739: txn/s | p99 | c0d8d71: txn/s | p99 |
|---|--:|--:|--:|--:|
| 64, Zipf | 11,956; 12,107; 12,815 | 13; 12; 12 | 12,315; 12,003; 12,859 | 15; 14; 13 |
| 128, Zipf | 17,411; 17,962; 18,421 | 18; 18; 19 | 17,931; 17,240; 20,049 | 20; 22; 17 |
| 256, Zipf | 19,151; 19,103; 19,263 | 379; 446; 471 | 23,260; 23,131; 25,104 | 34; 35; 30 |
| 1,024, uniform | 38,141; 43,577; 43,049 | 88; 75; 80 | 33,645; 33,792; 36,054 | 98; 100; 97 |

120 servers at f16e40a. Placement reached 1.30 to 1.32 after 24, 22 and 24 s, and 1.26 to 1.28 by the last row.
The virtual CPUs waited for their host for 5 to 32% of their running time.

| in flight | 141b739: txn/s | p99 | f16e40a: txn/s | p99 |
|---|--:|--:|--:|--:|
| 64, Zipf | 4,407; 1,732; 3,626 | 30; 110; 36 | 2,750; 4,939; 2,575 | 60; 68; 64 |
| 256, Zipf | 6,495; 4,593 (10 misses); 6,355 | 803; 1,843; 623 | 10,912; 11,433; 5,222 | 75; 63; 124 |
| 1,024, uniform | 15,142; 16,946; 11,682 | 196; 174; 249 | 11,480; 19,145; 19,349 | 276; 142; 138 |

Each part by itself at a4572a0, on 20 servers with 1,024 in flight, uniform. The host was contended in the first two pairs.

| | no placement: txn/s | p99 | `--groups`: txn/s | p99 |
|---|--:|--:|--:|--:|
| plain | 16,996; 23,303; 27,113 | 161; 123; 107 | 29,581; 33,871; 37,132 | 116; 111; 103 |
| `--call` | 15,660; 19,859; 21,088 | 225; 171; 171 | 31,122; 31,356; 35,777 | 156; 150; 151 |
| `--dispatchers --watchers 2000` | 19,207; 24,752; 26,333 | 228; 183; 162 | 30,793; 32,715; 38,276 | 165; 150; 138 |

## `reassign`

Saturation is `--pin-servers 0-15 --server-cpus 4 --concurrency 1024 --hot-uniform --warm-up 7s --duration 3s`.
One client is `--fleet tiny --concurrency 1 --clients 1 --warm-up 1s --duration 2s`. The first table's host was contended in four of its six runs.

| | 141b739 | e66f294 |
|---|--:|--:|
| saturation: txn/s | 54,106; 40,786; 37,682 | 27,899; 17,845; 26,685 |
| ... p99 | 45; 57; 62 | 77; 118; 82 |
| `--servers 20 --rate 5000`: p99 | 7.5; 22; 31 | 12; 29; 8.3 |
| one client: p50 | 0.91; 1.02; 1.10 | 1.60; 1.88; 1.70 |
| ... with `--busy-poll=false` | 1.42; 2.62; 1.80 | |

| | 141b739 | c0d8d71 |
|---|--:|--:|
| saturation: txn/s | 56,569; 52,276; 61,233 | 30,736; 31,212; 32,599 |
| ... p99 | 41; 44; 37 | 71; 68; 63 |
| ... CPU | 199; 214; 188 | 300; 307; 296 |
| ... client CPU | 111; 115; 103 | 229; 229; 222 |
| `--servers 20 --rate 5000`: p99 | 7.7; 7.9; 6.8 | 8.1; 7.1; 7.6 |
| ... CPU | 1,914; 1,883; 1,817 | 1,893; 1,871; 1,867 |

## One depot

`qgraph bench regional --single-depot --clients 50 --latency 0.5ms --rate 2000 --duration 3s`, on three machines.

| commit | flags | txn/s | p99 | misses |
|---|---|--:|--:|--:|
| 141b739 | `--fleet tiny` | 131; 105; 116 | missed | 5,729; 5,656; 5,713 |
| e66f294 | `--fleet tiny` | 1,262; 1,808; 1,301 | missed; 2,040; missed | 1,921; 0; 2,174 |
| 4bbed8e | `--fleet tiny`, both transfer fractions 0 | 1,990; 2,015; 1,998 | 129; 135; 134 | 0 |
| 4bbed8e | `--warm-up 5s` | 1,896; 938; 1,533 | missed | 62; 2,198; 481 |
| c0d8d71 | `--warm-up 5s` | 1,919; 1,897; 2,060 | missed; 803; 1,122 | 704; 0; 0 |

## PostgreSQL

[A later section](#superseded-against-postgresql-18) has the table of 22a3e50, except for these rows, as median (range):

| | in flight | txn/s | p99 | CPU |
|---|--:|--:|--:|--:|
| `Call` | 1,024 | 21,341 (18,667-21,645) | 241 | 594 |
| row locks | 128 | 13,527 (12,603-15,059) | 26 | 798 |
| stored procedure | 64 | 15,150 (14,648-17,215) | 7.7 | 625 |

## Why fewer shards gain so little here

These are counters per commit. None was confirmed by removing its cause.

- **Nearly every transaction takes an advisory lock at saturation:** 0.84 to 0.95 grants, in batches of one, and about 0.1 expired locks.
  The first guess was a lower threshold for hot objects. But 141b739 takes 1.09 reservations in the same setting. It needs 3.2 requests instead of 4.0, and half the client CPU.
- **Redirects:** 0.35 to 1.6 on 20 servers, and 1.0 to 2.5 on 120. With declared groups there are still 0.9, for 0.01 moves.
- **Socket writes fall less than messages.** Groups lower the messages from 64 to 17, but the socket writes only from 17 to 9, and the bytes sent stay at 21 to 22 KB.
  Socket writes were a quarter of one server's profile.
- 22a3e50 [lowered the servers' CPU](commit-cpu.md) on a busy machine. With automatic placement on idle ones, it was 516 us before and 512 after, at 1,024 in flight.

## The performance page before intents

### Superseded: Against PostgreSQL 18

`bench/compare.sh -workload regional -quick` at commit 22a3e50: five members on 16 cores, the driver on 4, equally hot depots,
and three rounds of 1 s on one cluster of each system. Placement had settled at 1.32 shards per commit, after 22 s.

| all depots | in flight | txn/s | p99 | CPU | one client: p50, p99 |
|---|--:|--:|--:|--:|--:|
| **qgraph**, plain code | 256 | 14,876 (13,652-14,952) | 42 | 345 | 1.73, 4.4 |
| | 1,024 | 19,475 (18,565-20,403) | 123 | 344 | |
| PostgreSQL, row locks | 64 | 13,819 (11,711-14,270) | 11 | 792 | 1.86, 3.0 |
| **qgraph**, `Call` | 256 | 21,688 (17,497-22,860) | 41 | 505 | 1.69, 3.9 |
| PostgreSQL, stored procedure | 128 | 18,205 (17,877-18,291) | 16 | 600 | 1.40, 2.4 |
| **qgraph**, `Call` with JSON values | 256 | 20,347 (19,328-22,711) | 51 | 636 | 2.03, 3.9 |
| PostgreSQL, stored procedure with `jsonb` | 96 | 15,383 (12,766-16,049) | 14 | 679 | 1.50, 2.4 |

| one depot, 50 clients | in flight | txn/s | p50 | p99 | with a 1 ms round trip: txn/s | p99 |
|---|--:|--:|--:|--:|--:|--:|
| **qgraph**, plain code | 400 | 2,296 (2,296-2,752) | 132 | 305 | 1,005 (383-1,696) | 885 |
| PostgreSQL, row locks | 50 | 497 (476-523) | 17 | 954 | | |
| **qgraph**, `Call` | 1,024 | 3,520 (3,200-3,584) | 270 | 352 | 2,816 (2,240-3,456) | 463 |
| ... from clients 30 ms away | 1,024 | | | | 3,008 (2,176-3,136) | 477 |
| PostgreSQL, stored procedure | 50 | 691 (681-697) | 14 | 696 | | |
| **qgraph**, `Call` with JSON values | 1,024 | 2,752 (2,560-2,816) | 379 | 469 | 2,112 (2,048-2,688) | 533 |
| PostgreSQL, stored procedure with `jsonb` | 50 | 715 (649-720) | 14 | 557 | | |

Six requests were refused, all in the round with 383 txn/s.

### Superseded: Against the previous release

`qgraph bench regional --settle`, with plain code, no hints and no injected delay. The previous release, 141b739, commits on about four shards.
On 20 servers (commit c0d8d71), placement settles at 1.23 shards per commit after 22 s and 470,000 commits. On 120 (f16e40a), it
reaches 1.32 after 24 s. The host of the 120 servers was contended, and most of their ranges overlap.

| `--servers` | `--concurrency` | 141b739: txn/s | p99 | CPU | now: txn/s | p99 | CPU |
|--:|---|--:|--:|--:|--:|--:|--:|
| 20 | 64 | 12,107 (11,956-12,815) | 12 | 1,180 | 12,315 (12,003-12,859) | 14 | 1,088 |
| | 128 | 17,962 (17,411-18,421) | 18 | 871 | 17,931 (17,240-20,049) | 20 | 811 |
| | 256 | 19,151 (19,103-19,263) | 446 | 827 | 23,260 (23,131-25,104) | 34 | 653 |
| | 1,024, `--hot-uniform` | 43,049 (38,141-43,577) | 80 | 427 | 33,792 (33,645-36,054) | 98 | 512 |
| 120 | 64 | 3,626 (1,732-4,407) | 36 | 4,969 | 2,750 (2,575-4,939) | 64 | 5,614 |
| | 256 | 6,355 (4,593-6,495) | 803 | 3,278 | 10,912 (5,222-11,433) | 75 | 1,971 |
| | 1,024, `--hot-uniform` | 15,142 (11,682-16,946) | 196 | 1,416 | 19,145 (11,480-19,349) | 142 | 1,178 |

`qgraph bench reassign` has no locality, so no object moves. Commit c0d8d71:

| flags | version | txn/s | p50 | p99 | CPU | client CPU |
|---|---|--:|--:|--:|--:|--:|
| `--servers 20 --rate 5000` | 141b739 | 5,000 | 3.9 | 7.7 (6.8-7.9) | 1,883 | 669 |
| | now | 5,000 | 4.0 | 7.6 (7.1-8.1) | 1,871 | 625 |
| `--pin-servers 0-15 --server-cpus 4 --concurrency 1024 --hot-uniform --warm-up 7s` | 141b739 | 56,569 (52,276-61,233) | 17 | 41 (37-44) | 199 | 111 |
| | now | 31,212 (30,736-32,599) | 30 | 68 (63-71) | 300 | 229 |

With 1,024 in flight on 2,000 depots, 95% of the transactions take an advisory lock, which costs a request and a second run of the function.

### Superseded: Placement, watches and calls

`qgraph bench regional --servers 20 --hot-uniform --concurrency 1024` at commit a4572a0. The two columns alternated, and the rows ran in sequence on one cluster.

| | `--server-flag=--no-automatic-placement` (4.0 shards per commit): txn/s | p99 | `--groups` (1.2 shards): txn/s | p99 |
|---|--:|--:|--:|--:|
| plain code | 23,303 (16,996-27,113) | 123 | 33,871 (29,581-37,132) | 111 |
| `--dispatchers --watchers 2000` | 24,752 (19,207-26,333) | 183 | 32,715 (30,793-38,276) | 150 |
| `--call` | 19,859 (15,660-21,088) | 171 | 31,356 (31,122-35,777) | 151 |

Colocation gains 45%. A watch that fills the cache lowers the requests per commit from 3.6 to 2.1, but neither it nor `Call` raises the throughput on loopback.

## With intents

One idle machine, 141b739 and this release in turn, three runs of 3 to 5 s. Cells are thousands of txn/s and the p99 in ms.

| | 141b739 | now |
|---|--:|--:|
| `reassign`, saturated | 55.7, 43; 58.0, 42; 56.1, 46 | 48.2, 54; 48.9, 52; 48.0, 54 |
| `regional` on 20 servers, 128 in flight | 17.6, 20; 19.1, 17; 19.0, 17 | 21.3, 16; 16.2, 29; 24.9, 16 |
| ... 256 | 19.0, 432; 19.2, 395; 19.7, 352 | 25.8, 27; 35.7, 22; 36.1, 22 |
| ... 512 | | 39.8, 49; 47.3, 51; 32.2, 44 |
| ... 1,024 | | 51.0, 120; 53.8, 115; 48.8, 154 |
| ... 2,048, with 57, 318 and 24 misses | | 51.2, 565; 49.3, 758; 51.9, 532 |
| ... 1,024, uniform | 44.1, 73; 45.1, 75; 45.7, 70 | 49.1, 83; 36.2, 85; 50.4, 71 |

Most of the slow runs of this release had half as many syncs per commit or fewer, so their syncs were slow. The cause was not traced; checkpoints of 20 servers on one disk are the guess.

Three times 141b739 at the same p99 is missed: 2.7 times its highest rate at a third of its p99, and 1.1 to 1.9 times at a p99 near 20 ms.

`reassign` is still 14% behind. Side by side on the same cores, a commit cost 191 us against 165. The difference was spread out: 11 us in socket writes and syncs, which 141b739 paced
harder, 6 in allocation without its free lists, and 1 to 3 each in outcome records, advisory locks, commit times and decisions.

One client of `reassign` needs 10.5 syncs per commit against 5.5, because the wait for an attempt's other votes is deleted, like the busy poll.

Loading the fleet on five servers fell from 270,000-620,000 to 53,000-74,000 objects a second. Its batches lie on both sides of the scheduler's limit for large requests. The smaller ones count as
foreground, so the larger ones start at 0.2 cores. Ignoring the latency of blind commits above a fifth of that limit did not end that, and was not kept.

On 20 separate machines with four cores each, the loops now fork, which gained 7 to 14% in two rounds. They were then half idle, and the network's tunnels used as much CPU as the servers.

The comparison with PostgreSQL ran on a host that withheld a ninth of the CPU time. PostgreSQL was a quarter to a half slower than in the superseded table, and plain code a sixth to a third,
so the better ratios are not shown to be a gain. Five times its rate would leave the driver's four cores under 80 us per commit, and the client needs 130 to 240.
