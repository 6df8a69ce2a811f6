# Figures of earlier releases and superseded builds

These were on the [performance page](../docs/performance.md) before the commit path was rewritten, or while it was. **None is of the current code.**
Those of 141b739 and c331aa6 are of an earlier release. Those of 57353e44 are of the rewritten commit path, before its last changes. The last sections name their commits. All others, also those marked "now", are of
development builds that led up to the release b69ded6. The commits that they name are not in this repository's history.

## One machine

Otherwise idle virtual machines with 32 AMD EPYC cores and one disk: about 0.2 ms per sync, and 16 us per loopback round trip.
Unless stated, a figure is the median (range) of three alternating runs in a closed loop, times are in ms, and CPU is the servers'
time per commit in us. Most measurements last only 1 to 5 s, and the machines differ, so compare only adjacent figures.
The invariants held in every check. The [journal](one-machine-figures.md) has the individual runs.

### Against PostgreSQL 18

Commit 57353e44 on the large fleet: five members on 16 cores, the driver on 12, and equally hot depots. Each system was loaded once, and ran three rounds of 30 s.
Each system's slowest round was the first. The [journal](commit-path-figures.md) has the command, the runs and their checks.

| all depots | in flight | txn/s | p50 | p99 | CPU | client CPU |
|---|--:|--:|--:|--:|--:|--:|
| **qgraph**, plain code | 96 | 33,105 (26,135-34,413) | 2.6 | 7.7 (7.2-9.4) | 438 | 171 |
| PostgreSQL, row locks | 64 | 13,902 (12,867-14,931) | 3.9 | 9.1 (8.1-13.8) | 698 | 250 |
| **qgraph**, `Call` | 64 | 18,937 (17,077-19,982) | 3.0 | 9.5 (9.0-10.5) | 708 | 98 |
| PostgreSQL, stored procedure | 64 | 16,695 (15,343-20,553) | 3.3 | 7.0 (5.4-7.5) | 556 | 100 |

The same commit on another machine, in three rounds of 3 s soon after the load. qgraph's CPU includes the spinning of its helper threads.

| | in flight | txn/s | p50 | p99 | CPU |
|---|--:|--:|--:|--:|--:|
| **qgraph**, one client | 1 | 705 (600-876) | 1.3 | 3.0 (2.7-4.2) | 1,899 |
| PostgreSQL, one client | 1 | 509 (497-511) | 2.0 | 2.8 (2.6-3.1) | 2,503 |
| plain code | 128 | 31,338 (30,696-35,939) | 3.5 | 13.1 (9.0-14.3) | 465 |
| ... with JSON values | 128 | 28,259 (23,816-31,850) | 3.8 | 15.0 (10.5-15.7) | 544 |
| ... with TLS, in a cluster of its own while the host was quieter | 128 | 34,446 (33,874-36,215) | 3.3 | 10.2 (9.7-12.9) | 420 |
| plain code, its highest rate | 512 | 40,835 (35,834-46,180) | 9.7 | 53 (41-58) | 373 |
| `Call`, its highest rate | 384 | 31,927 (28,508-35,012) | 7.4 | 51 (51-57) | 468 |
| `bench reassign`, which has no locality: small fleet, runs of 5 s | 1,024 | 44,829 (43,667-44,954) | 21 | 53 (52-56) | 325 |

The next table is of an earlier build: `bench/compare.sh -workload regional -quick -settle-timeout 30s -systems qgraph,postgresql`, with three rounds of 1 s.
Its host was contended, which slowed PostgreSQL most. On a quiet one, the ratios were [3.8 to 5.1](one-machine-figures.md).

| one depot, 50 clients | in flight | txn/s | p50 | p99 |
|---|--:|--:|--:|--:|
| **qgraph**, plain code | 400 | 2,846 (2,510-3,184) | 138 | 172 |
| PostgreSQL, row locks | 50 | 361 (326-422) | 27 | 623 |
| **qgraph**, `Call` | 1,024 | 3,344 (2,492-3,403) | 317 | 741 |
| PostgreSQL, stored procedure | 50 | 442 (414-672) | 18 | 934 |
| **qgraph**, `Call` with JSON values | 1,024 | 3,013 (2,237-3,053) | 360 | 721 |
| PostgreSQL, stored procedure with `jsonb` | 50 | 380 (375-480) | 23 | 811 |

### Against 141b739

`qgraph bench regional --servers 20 --settle`, with plain code, no hints and no injected delay. The release 141b739 commits on about four shards.
Placement settles at 1.15 shards per commit after 14 to 16 s.

| `--concurrency` | 141b739: txn/s | p99 | CPU | now: txn/s | p99 | CPU |
|---|--:|--:|--:|--:|--:|--:|
| 128 | 19,000 (17,600-19,100) | 17 | 823 | 21,300 (16,200-24,900) | 16 | 614 |
| 256 | 19,200 (19,000-19,700) | 395 | 818 | 35,700 (25,800-36,100) | 22 | 440 |
| 1,024 | | | | 51,000 (48,800-53,800) | 120 | 335 |
| 1,024, `--hot-uniform` | 45,100 (44,100-45,700) | 73 | 414 | 49,100 (36,200-50,400) | 83 | 361 |

The hottest depot limits 141b739. With 2,048 in flight the rate stays at 51,200, the p99 is 565, and up to 0.2% miss.

On 120 servers with `--latency 0.5ms`, placement settles at 1.18 after 22 s. These are two runs of each version, on another machine:

| `--concurrency` | 141b739: txn/s | p99 | now: txn/s | p99 |
|---|--:|--:|--:|--:|
| 256 | 4,800; 5,200 | 1,280; 1,470 | 10,600; 11,800 | 63; 55 |
| 1,024 | | | 15,600; 16,700 | 338; 287 |
| 1,024, `--hot-uniform` | 11,800; 13,200 | 266; 239 | 19,000; 21,900 | 225; 182 |

Their 32 cores cannot serve 40,000 reassignments a second: most of them miss.

At a moderate load, few commits share a frame or a sync. With `--servers 20 --latency 0.5ms --rate 5000 --hot-uniform`:

| version | p50 | p99 | CPU | frames | syncs | KB to disk |
|---|--:|--:|--:|--:|--:|--:|
| 141b739 | 9.4 | 17 | 2,137 (2,113-2,170) | 38 | 5.0 | 45 |
| now | 7.9 | 19 | 1,420 (1,340-1,443) | 16 | 3.7 | 41 |

These servers were in their first minute, in which the log's files grow and each byte is written twice.

`qgraph bench reassign` has no locality, so no object moves:

| flags | version | txn/s | p50 | p99 | CPU | client CPU |
|---|---|--:|--:|--:|--:|--:|
| `--pin-servers 0-15 --server-cpus 4 --concurrency 1024 --hot-uniform --warm-up 7s` | 141b739 | 56,100 (55,700-58,000) | 16 | 43 (42-46) | 198 | 107 |
| | now | 48,200 (48,000-48,900) | 18 | 54 (52-54) | 236 | 131 |
| `--servers 20 --rate 5000` | 141b739 | 5,000 | 3.7 | 6.9 (6.6-8.0) | 1,837 | 625 |
| | now | 5,000 | 4.3 | 8.3 (8.1-8.5) | 1,744 | 601 |
| `--fleet tiny --concurrency 1 --clients 1` | 141b739, which polls without sleeping | 1,200 | 0.78 | 1.7 (1.4-1.9) | 3,902 | 284 |
| | now | 600 | 1.7 | 3.3 (3.0-3.3) | 2,406 | 400 |

On five idle servers, `qgraph bench regional --steps load --fleet large` writes 437,000 (297,000-518,000) objects/s. The small fleet takes 0.6 s (0.5-1.4).
`import` of a million 200-byte values takes 4.1 s (4.1-4.2) against 2.9 s (2.7-3.6) for 141b739, and their `restore` 3.1 s (3.0-3.1) against 2.0 s (2.0-2.3).

### Placement, watches and calls

`qgraph bench regional --servers 20 --hot-uniform --concurrency 1024`:

| flags | txn/s | p99 | CPU | client CPU |
|---|--:|--:|--:|--:|
| `--server-flag=--no-automatic-placement` | 37,400 (35,300-38,100) | 82 | 500 | 217 |
| `--settle` | 49,100 (36,200-50,400) | 83 | 361 | 190 |
| `--groups` | 53,200 (50,100-54,000) | 71 | 295 | 197 |
| `--settle --dispatchers --watchers 2000` | 39,000 (36,300-39,500) | 129 | 410 | 285 |
| `--settle --call` | 49,100 (42,600-49,400) | 101 | 429 | 92 |

Automatic placement gains 31%, and declared groups 42%. On loopback a round trip costs little, so a watch that fills the cache costs more than it saves, and `Call` only moves work to the servers.

### Hot objects and wide views

One depot and its trucks, with 50 clients and a 1 ms round trip. One transaction in ten uses a truck of another depot. The rows come from different machines, and none had a miss.

```sh
qgraph bench regional --single-depot --clients 50 --latency 0.5ms --rate 2000 --warm-up 4s
npx tsx bench/hot_depot.ts 2000 4     # in clients/typescript
qgraph bench regional --single-depot --clients 50 --latency 0.5ms --fleet tiny --groups --call --concurrency 2000 --warm-up 2s --duration 3s
```

| | commit | txn/s | p50 | p99 |
|---|---|--:|--:|--:|
| Plain code, Go | ec29017 | 1,993 (1,982-2,012) | 84 | 191 (191-200) |
| Plain code, TypeScript | 5f286a6 | 1,969 (1,961-2,027) | 173 | 457 (279-1,073) |
| `Call` | b491c20 | 9,898 (9,586-10,024) | 203 | 237 (231-256) |
| ... with `--client-round-trip 30ms` | b491c20 | 10,102 (8,645-10,181) | 199 | 240 (233-297) |

TypeScript's two slower runs had a contended host. One core runs a depot's calls, so its speed sets their rate.
Offered 12,000 calls a second on all depots, five servers on four cores commit 4,140 to 6,008 and refuse most others. Between 88 and 3,967 of 72,000 end with an unknown outcome.

`qgraph bench scenarios --duration 4s` at commit 45bd546: one run on five servers and 16 cores, beside 1,000 reassignments a second.
[benchmarks.md](../docs/benchmarks.md#hot-objects-and-wide-views) describes the scenarios. Each p99 is without and with the disturbance.

| scenario | idle latency | p50 under load | writers' p99 | reassignments' p99 |
|---|--:|--:|--:|--:|
| `view-100` | 12 | 12 | 46, 19 | 31, 14 |
| `view-2000` | 23 | 60 | 26, 24 | 16, 22 |
| `view-20000` | 155 | 332 | 16, 65 | 16, 58 |
| `traverse-2000` | 27 | 59 | 19, 39 | 22, 31 |
| `slow-view` | 2,012 | 4,030 | 30, 30 | 24, 22 |
| `first-pages` | 60 | 81 | 28, 14 | 33, 25 |
| `scan-20000` | 125 | 168 | 11, 13 | 25, 25 |
| `absent-keys` | 71 | 129 | 23, 14 | 37, 18 |
| `moving-hot-set` | 7 | 17 | 110, 136 | 35, 18 |
| `thinking-client` | 511 | 510 | 17, 44 | 21, 29 |
| `stalled-client` | 13 | 518 | 17, 19 | 19, 24 |
| `large-update` | 95 | 175 | 17, 198 | 22, 47 |
| ... with `--rate 9000` | 108 | 487 | 291, 733 | 98, 147 |
| `overloaded-object`, on 32 cores | 11 | missed | 36, missed | 32, 126 |

Only the writers of the overloaded object had misses.

`qgraph bench mixed` finds a [cliff](../docs/benchmarks.md#searching-for-cliffs) in 11 of seeds 5000 to 5049 (commit ec29017, 16 cores). At least one of them has refusals.
The [known kinds](performance-cliffs.md#the-third-search) are frequent views of busy queues, and hot objects whose writers must read further keys under the lock.

### Queries

`qgraph bench queries --shipments N`, commit bc3157e: five servers and one Go client. Pages have 50 objects. The idle figures are medians.
Those for 20 million are from one run.

| query | 2 million shipments | 20 million |
|---|--:|--:|
| First page of "unassigned, due in two hours" | 3.5 (3.4-4.2) | 2.9 |
| A random page of that index, in reverse | 3.9 (3.9-4.6) | 4.9 |
| A truck's referrers | 2.9 (2.9-3.0) | 3.2 |
| A page of a key prefix without a tag | 17 (17-17) | 17 |
| Count of the list: 4,668 and 47,514 | 2.2 (2.1-2.6) | 4.4 |
| Count of the index: 0.4 and 4 million | 51 (41-56) | 506 |
| Count of all keys | 39 (34-39) | 2,049 |

For 12 s, 20 first pages a second then ran beside 500 writes a second, of which half add a shipment to the list or remove one.

| shipments | writes go to | page p50 | page p99 | writers' p99 alone | beside the pages |
|---|---|--:|--:|--:|--:|
| 2 million | the whole list | 4.6 (3.8-5.0) | 9.5 (8.5-10.9) | 5.4 (5.0-5.8) | 6.1 (4.5-6.6) |
| | the first page | 4.6 (4.5-4.6) | 12 (11-17) | 5.9 (5.5-6.1) | 5.4 (4.1-5.6) |
| 20 million | the whole list | 4.7 | 12 | 8.4 | 8.1 |
| | the first page | 5.0 | 13 | 7.0 | 4.6 |

### Overload

Three runs on five servers with a round trip of 1 ms. No run returned `ErrUnavailable` while the servers were healthy.

```sh
taskset -c 5-31 qgraph bench overload --groups --pin-servers 0-4 --server-cpus 1 --duration 6s
go test ./internal/testing/chaos -long -v -run MajorityPauses
```

| four times the capacity of 18,300 txn/s | runs |
|---|--:|
| goodput, of the capacity | 84%, 83%, 85% |
| p99 of a refusal, from its scheduled arrival | 44, 2,638, 63 |
| ... in the last 3 s | 25, 19, 13 |
| p99 of the other clients before, and from 2 s after | 23/15, 20/17, 28/18 |
| growth of a server's peak memory, MiB | 43, 4, 33 |

Transactions that are queued in the overload's first half second can be refused just before their deadline. In one run they were over 1% of the refusals.

With three of the five servers paused under 20,000 workers on 8 clients, 99.7% of the refusals take under 10 ms from 2 s after the fault.
A server grows by at most 12 MiB. From 2 s after their return, nothing is refused and the throughput is as before.

### Background jobs

Dispatchers run at a quarter of the capacity, which is 23,000 to 27,000 txn/s on five servers. No reassignment failed. Each cell has one value per run.

```sh
taskset -c 15-31 qgraph bench jobs --groups --pin-servers 0-14 --server-cpus 3 --duration 5s   # and: --servers 7 drain
```

| job | dispatchers' p99, without/with | job's share of the spare capacity |
|---|--:|--:|
| 1,000 objects per commit, one worker | 18/23, 14/23, 14/26 | 62%, 82%, 55% |
| ... 64 workers | 11/21, 18/49, 12/30 | 128%, 112%, 51% |
| 16 MB per commit | 15/105, 13/52, 15/330 | 19%, 266%, 86% |
| small marked transactions | 13/17, 12/19, 12/18 | 89%, 69%, 87% |
| `import` | 12/54, 12/81, 13/28 | 73%, 91%, 60% |
| `backup` | 12/16, 12/14, 20/19 | 119%, 119%, 95% |
| `verify` | 11/14, 12/27, 13/20 | 150%, 132%, 146% |
| `cluster drain` | 27/16, 14/17, 14/16 | |

A share exceeds 100% if the job alone does not fill the cluster. The 16 MB job commits only a few times in each run, so its share varies widely.

## Interfaces

Commit c331aa6, with 5 servers and the client on one idle virtual machine of 8 AMD EPYC cores. Median time of one call in
milliseconds, one call at a time: the median of three runs, with the worst in brackets. The Go and TypeScript clients have
their caches off. The gateway's 2 MiB cache serves the gRPC and HTTP reads of small objects, which it still validates.

| call | Go | gRPC | HTTP/JSON | TypeScript | command |
|---|---|---|---|---|---|
| read 1 × 200 B | 0.6 (0.6) | 1.0 (1.2) | 0.7 (0.8) | 1.1 (1.2) | 15 (15) |
| write 1 × 200 B | 0.6 (0.6) | 1.3 (1.5) | 1.2 (1.3) | 1.2 (1.2) | 15 (16) |
| read 1,000 × 200 B | 6.0 (6.2) | 5.7 (5.7) | 12 (13) | 11 (11) | |
| write 1,000 × 200 B | 6.3 (6.9) | 9.2 (9.4) | 15 (15) | 16 (17) | |
| read 1 × 1 MB | 3.5 (3.6) | 6.3 (7.4) | 7.8 (7.8) | 3.8 (4.3) | 32 (33) |
| write 1 × 1 MB | 8.8 (9.3) | 8.4 (10) | 11 (12) | 14 (14) | 36 (37) |
| read 1 × 200 B, TLS and token | 0.7 (0.7) | 0.9 (1.0) | 0.8 (0.9) | | 17 (17) |
| write 1 × 200 B, TLS and token | 0.6 (0.7) | 1.3 (1.4) | 1.2 (1.3) | | 18 (18) |
| read 1 × 1 MB, TLS and token | 4.8 (5.1) | 8.4 (8.6) | 9.5 (9.7) | | 38 (38) |
| write 1 × 1 MB, TLS and token | 12 (13) | 12 (12) | 14 (15) | | 44 (44) |

A command's time is mostly the start of its process. In three alternating pairs of runs, `bench reassign` committed 20,041
(19,451-20,902) txn/s without TLS and 18,640 (18,327-19,932) with mutual TLS, at 235 and 248 us of server CPU per commit.

```sh
go test -run '^$' -bench Interfaces -benchtime 600ms ./internal/server/gateway
(cd clients/typescript && npm run bench)
qgraph bench reassign --concurrency 256 --server-cpus 2 --server-memory 512MiB --warm-up 7s --duration 5s   # and with --tls
```

## Data larger than memory

Commit c331aa6.
Five servers, each with all the data, and the driver shared the [8-core machine](#interfaces). Three times, reassignments ran for 23 s
from 512 workers, and then every server was killed. A restart ends when all five report ready. The invariants held afterwards.

| `bench/restart.sh ...` | objects (values) | peak memory | restart, s | load, objects/s | txn/s, thousands |
|---|---|--:|--:|--:|--:|
| `2GiB --fleet small` | 227,000 (45 MB) | 1,102 MiB | 2.8, 2.3, 3.0 | 182,000 | 26.3, 22.0, 24.8 |
| `2GiB --fleet large` | 2,270,000 (454 MB) | 1,833 MiB | 2.0, 2.9, 1.9 | 202,000 | 18.2, 17.6, 15.7 |
| `256MiB --fleet large --shipments 6000000` | 6,270,000 (1,254 MB) | **268 MiB** | 4.5, 3.9, 4.1 | 150,000 | 5.4, 6.0, 6.3 |

The memory limit is soft: the last row exceeds it by 5%. When the servers of that row were killed 4 s after the load, the restart took
10.0 s (one run, on commit 9fab815). The files fitted in the kernel's page cache, so these figures do not include the latency of disk reads.

## Import and backup

Commit c331aa6.
2,000,000 objects, each with a 96-byte value and one reference, on `qgraph dev --servers 5`, all on the [8-core machine](#interfaces): the
median of three runs, with the worst in brackets. CPU time and memory are the command's own.

| command | seconds | objects/s | CPU seconds | peak memory |
|---|--:|--:|--:|--:|
| `import`, JSON Lines (360 MB) | 8.6 (11.4) | 231,000 | 15 | 144 MB |
| `export` (360 MB) | 2.8 (3.5) | 714,000 | 8.0 | 61 MB |
| `backup` (118 MB) | 2.3 (2.4) | 873,000 | 5.6 | 84 MB |
| `restore` | 6.3 (6.6) | 320,000 | 9.7 | 124 MB |

A snapshot takes six or seven requests per shard, however small the cluster's data. An import parses its input on one thread.
The table excludes the check for duplicate keys, which [makes this import](input-fidelity.md#cost) about a quarter slower and
takes about 90 bytes per row. `--duplicates last` omits it.

## Indexes, change feed and continuous backup

Commit a657f01, on a [32-core machine](#one-machine): five servers on 16 cores, the driver on 12, and the consumer or backup on 4. Each of three alternating runs used a new cluster.
The host was contended in the first round, which gives each row of a657f01 its worst figures. The [journal](feature-costs.md) has the runs.

```sh
qgraph dev --servers 5 --server-cpus 4 --server-memory 4GiB
qgraph bench regional --address $SERVER --groups --hot-uniform --concurrency 1024 --warm-up 4s --duration 10s   # --steps load, then --steps run
qgraph index create NAME --prefix bench/shipment/ --field truck   # each reassignment changes this field
qgraph changes --consumer NAME --follow > FILE
qgraph backup --continuous DIRECTORY
```

| in use | txn/s | of the row "none" | p99 ms | CPU us | reader's lag after 14 s |
|---|--:|--:|--:|--:|--:|
| commit d69e2d6, before these features | 34,100 (32,600-34,400) | 87% | 99 (98-101) | 208 (199-215) | |
| none | 39,400 (26,500-44,500) | | 88 (77-117) | 230 (206-266) | |
| an index | 33,100 (18,500-34,800) | 84% | 111 (98-175) | 332 (323-387) | |
| a consumer | 35,100 (18,200-36,200) | 89% | 117 (100-201) | 313 (293-397) | 11 to 12 s |
| both | 29,000 (26,900-29,800) | 74% | 136 (126-missed) | 428 (420-463) | 11 to 12 s |
| continuous backup | 33,700 (18,200-34,200) | 85% | 124 (112-200) | 323 (307-447) | 6 to 8 s |

With both, 1.4%, none and 0.3% of the transactions were refused as overloaded. No other run had a miss.

**At that commit neither a consumer nor the backup kept up with this load** (the backup [does now](#continuous-backup-and-restore)), so the table omits part of the cost of reading. [Reading the feed](#reading-the-change-feed) has current figures.
The next table is from `qgraph dev --servers 5 --server-memory 4GiB` on a contended host.

| objects of about 200 bytes | `qgraph index create` on a numeric field, one run, s |
|--:|--:|
| 2 million | 19 |
| 20 million | 143 |

On a quiet host, commit ea8e7e1 built the index on `truck` for the 2 million shipments of `--fleet large` in 10 s (three runs: 9.4 to 15.4 s).

## Live queries

Milliseconds from `Watch` to the first frame, and from a commit to its frame, with an `Interval` of 1 ms. Five servers and the Go client shared a [32-core machine](#one-machine), beside 500 other
writes a second to random objects of the traversal or the index. Each cell has the median and, in brackets, the worst sample. For 2 million objects in the index, those are of three runs
of nine samples. For 20 million, they are of one run, at commit a657f01 on a contended host.

| live query | 2 million: first frame | new member | edit | 20 million: first frame | new member | edit |
|---|--:|--:|--:|--:|--:|--:|
| Traversal of 11 objects, with a counter | 89 (108) | 117 (138) | 56 (70) | 97 (109) | 98 (122) | 56 (65) |
| Traversal of 1,001 | 103 (118) | 89 (122) | 59 (77) | 106 (112) | 90 (120) | 57 (67) |
| Traversal of 9,991 | 249 (385) | 94 (146) | 65 (76) | 261 (364) | 98 (111) | 67 (75) |
| First 20 of the index | 87 (168) | 111 (117) | 56 (73) | 95 (309) | 101 (117) | 37 (78) |
| First 1,000 | 96 (102) | 110 (124) | 57 (74) | 96 (101) | 111 (117) | 47 (76) |
| First 10,000 | 248 (341) | 117 (136) | 64 (119) | 238 (255) | 110 (131) | 49 (78) |

```sh
qgraph dev --servers 5 --server-memory 4GiB &
go -C bench run ./livequeries -shipments 2000000 -samples 9
```

## Rebalancing

Commit c331aa6.
One run on a [32-core machine](#one-machine), with 10 servers, 1,024 shards and 227,000 objects. The load is `reassign` at 5,000 txn/s, an
eighth of the peak, beside 100 txn/s under the history checker. Each step raised the p99 by at most 46% over the idle step before it.
No request failed, the checker found no violation, and `qgraph verify` no difference.

| step | seconds | p99 ms | slowest, ms | replicas copied | minimum | MB copied |
|---|--:|--:|--:|--:|--:|--:|
| idle, 10 servers | 8.2 | 7.7 | 17 | | | |
| grow to 12 | 29.4 | 10.5 | 58 | 879 | 853 | 51 |
| idle, 12 servers | 5.2 | 10.7 | 47 | | | |
| wipe and restart 1 | 2.1 | 15.6 | 67 | 433 | 433 | 26 |
| idle, 12 servers | 3.1 | 8.8 | 20 | | | |

```sh
go build -o bench/bin/ ./cmd/qgraph && cd bench
go run ./rebalancing -qgraph bin/qgraph -duration 60s -bench-flags "--rate 5000" -steps idle:8,grow:2,idle:5,wipe:1,idle:3
```

The [journal](rebalancing.md) has larger moves and the loss of servers, on earlier commits.

## Standby

Single runs of `bench/standby.sh` on a contended host, before the standby [stored ahead of writing](standby.md#storing-ahead-of-writing).

| objects | txn/s | lag: median, maximum | cores: standby, follower | promotion | seeding |
|---|--:|--:|--:|--:|--:|
| 227,000 | 30,000 | 1.3 s, 1.9 s | 5.0, 1.4 | 0.7 s | 4.8 s |
| 227,000 | 21,200 | 1.9 s, 2.4 s | 3.7, 1.1 | 0.3 s | 3.4 s |
| 227,000, with an index | 21,700 | 1.1 s, 1.4 s | 4.9, 1.3 | 0.2 s | 3.2 s |
| 2,270,000 | 28,900 | 4.1 s, 8.1 s | 5.1, 1.5 | 0.3 s | 15 s |
| 2,270,000 | 11,600 | 4.1 s, 7.0 s | 4.5, 0.9 | 0.2 s | 25 s |

## Separate machines, 84b5b19

On the earlier commit 84b5b19, at the same rate on 120 machines with 400 million objects, two servers were killed, paused, cut off or slowed 13 times in all, and every server lost 1% of its packets three times.
The history checker found no violation in 44,159 commits of its own. But 189 of its 38,104 requests failed, and **one probe stalled for 11.7 s**; the cause is unknown.
The [journal](separate-machines.md) has latencies during failures on earlier commits.

On 20 such machines, settled `regional --hot-uniform` reached 44,000 to 51,000 txn/s in a closed loop of 6,144, with a p99 near 1 s.
The servers used 1 to 1.6 of their 4 cores, and the hosts took up to 39% of a machine's CPU time.

## A standby without redo segments

`bench/standby.sh` runs both clusters, the follower and the driver on one machine of 32 cores, without injected delay.
The driver offers 40,000 reassignments a second, and the table counts those that commit within 3 s. The lag is that of `status`. The promotion follows a kill of the primary and the follower under load, and ends with a client's first commit.
Each row is one run of 20 s with `--fleet large`, in a development build of this release.

| txn/s | lag: median, maximum | promotion |
|--:|--:|--:|
| 38,900 | 1.4 s, 4.5 s | 3.1 s |
| 40,000 | 0.8 s, 1.5 s | 1.1 s |
| 40,000 | 1.1 s, 2.4 s | 1.2 s |

**The lag stayed under 2 s in only one run.** On separate machines, with 30 servers per cluster and two indexes, that of an earlier build [rose to 21 s in 30 s](standby.md#on-separate-machines).
A planned switch of small clusters pauses writes for 1.1 to 1.4 s (`TestDrill` in `test/standby`).

## 7f7a50ca

Against PostgreSQL 18, with five servers on 16 cores. The large fleet, loaded once per system, in rounds of 30 s. No request failed. qgraph's CPU includes the spinning of its helper threads.

| | in flight | txn/s | p50 | p99 | CPU | client CPU |
|---|--:|--:|--:|--:|--:|--:|
| **qgraph**, plain code | 96 | 29,561 (29,080-33,066) | 2.9 | 8.7 (6.8-9.0) | 515 | 182 |
| | 128 | 33,064 (30,594-36,970) | 3.5 | 10.8 (8.1-15.3) | 464 | 175 |
| PostgreSQL, row locks | 64 | 14,156 (11,751-16,733) | 3.9 | 8.1 (7.0-36.4) | 713 | 246 |
| **qgraph**, `Call` | 64 | 21,273 (20,922-22,043) | 2.7 | 8.5 (7.8-8.9) | 701 | 101 |
| PostgreSQL, stored procedure | 64 | 17,707 (15,540-19,004) | 3.2 | 6.5 (6.4-7.1) | 543 | 99 |
| **qgraph**, one client | 1 | 676 (623-718) | 1.3 | 4.8 (3.3-5.1) | 1,499 | 341 |
| PostgreSQL, one client | 1 | 576 (557-662) | 1.7 | 2.6 (2.2-3.0) | 2,166 | 374 |

Commit 7f7a50ca, on 120 virtual machines of 3 cores, with 32 drivers of 4 cores. The idle round trip was 2 ms, through user-space tunnels that use the machines' own cores. The hosts took over a third of the CPU time of a tenth of the machines.

The load is the whole peak on the large fleet: 40,000 reassignments a second with Zipf's skew, 6,000 views a second and 30,000 watchers. A miss is refused, or takes over 3 s.
Cells with a range are the median of three alternating runs of 30 s, each after a warm-up of 12 to 15 s. The floor sends only a commit's messages and syncs, on the same machines.

| | p50 | p99 | misses | hot p50 | hot misses |
|---|--:|--:|--:|--:|--:|
| floor, with and without a round of reads | 14; 7.9 | 123; 49 | none | | |
| plain code | 24 (23-28) | 1,188 (987-1,950) | 0.34% (0.32-0.59) | 188 | 6.8% |
| `Call` from 30,000 dispatchers | 25 (19-25) | 758 (717-1,188) | 0.49% (0.44-0.63) | 71 | 2.8% |
| plain code, the first 30 s of load after the import | 23 | 1,540 | 0.39% | 245 | 6.1% |
| plain code, ten minutes with 28 faults | 26 | 1,827 | 0.62% | 270 | 7.6% |

**The peak is not served without misses.** Most of plain code's are on hot depots, and most of `Call`'s are refusals by congested servers. A change reached its watchers after 400 to 750 ms at the p99, or 1.1 s with faults.
On quieter hosts, with a floor of 6.7 and 39 ms, one run of a slightly earlier build had a p99 of 831 ms for plain code, and of 166 ms with no miss for `Call`.

The faults paused, killed or cut off two servers at a time, slowed one, or dropped 1% of all packets. The fleet's invariants held, and so did a recorded history of 65,472 further commits, whose longest stall was 2.8 s.
The [journal](where-the-time-goes.md) shows where the time goes.

## Development builds after 65449ab

These left the performance page because the code has changed since. Each section names its commit, if that is known. Those of c6b9db26, b90b8991, cc40037 and d716e9a precede 65449ab.
The other commits are not in this repository's history. Unless stated, a figure is of 7f7a50ca, with five servers on 16 cores of a [32-core machine](#one-machine), the driver on 12, and equally hot depots.
It is the median (range) of three alternating runs, and the invariants held. [Another file](commit-path-figures.md#the-release) has the commands and each run.

![The p99 against the throughput of qgraph and PostgreSQL](images/latency-against-throughput.svg)

Each point is one run of 2 s on the small fleet, with 16 to 512 in flight. One stall displaces a point.

### Against b69ded6

The host was contended in the first round, which gave b69ded6 its worst rate and p99, and this commit its worst on `reassign`.

| | commit | txn/s | p50 | p99 | CPU | KB to disk |
|---|---|--:|--:|--:|--:|--:|
| `reassign`, which has no locality: large fleet, 1,024 in flight, 15 s | b69ded6 | 37,020 (14,427-40,155) | 24 | 94 (92-212) | 329 | 16 |
| | 7f7a50ca | 47,048 (23,822-51,353) | 20 | 63 (40-146) | 300 | 8.1 |
| `regional --groups` on 20 servers and 32 cores: small fleet, 1 ms round trip, 8 s | b69ded6 | 5,000 offered | 8.6 | 23 (22-684) | 1,424 | 37 |
| | 7f7a50ca | 5,000 offered | 5.8 | 15 (15-15) | 1,190 | 29 |

### JSON values and TLS

Plain code with 128 in flight, for 4 s on the small fleet.

| | txn/s | p99 | CPU | client CPU |
|---|--:|--:|--:|--:|
| values edited in place | 40,432 (37,086-41,419) | 7.5 | 355 | 162 |
| JSON values | 40,802 (34,682-41,574) | 7.1 | 357 | 173 |
| mutual TLS | 38,908 (33,304-39,188) | 7.9 | 370 | 183 |

### One hot depot

Every transaction uses one depot, from 50 clients with a round trip of 1 ms and no hints. None missed.

| | in flight | txn/s | p50 | p99 |
|---|--:|--:|--:|--:|
| `Call`, 8 s | 1,024 | 21,289 (20,961-21,860) | 48 | 72 (71-80) |
| plain code, one run of 5 s | 400 | 2,811 | 131 | 324 |

### Overload and cliffs

The overload ran on a build before 1d2adedc.
`qgraph bench regional --groups --rate 45000 --warm-up 0s --duration 6s` offers five servers on three cores about five times their capacity, from 64 new clients with default settings.
In three runs on a busy machine, **the goodput was 78 to 79% of the capacity**, and 91 to 100% from the fifth second. The p99 of a failure was 0.89 to 0.96 s ([method](slow-first-refusals.md#results)).
Calls at five times the capacity of one shared core kept [58, 89 and 121%](call-admission.md) of it.

`qgraph bench mixed` found a [cliff](../docs/benchmarks.md#searching-for-cliffs) in **28 of seeds 9000 to 9049**, at least nine of them with refusals (commit d09276e3, one run).
Two clusters of 16 cores ran at once on one disk and a contended host, which may have caused some.

### Beyond the peak

| beyond the peak, large fleet unless stated | txn/s | p50 | p99 | misses |
|---|--:|--:|--:|--:|
| 20 machines of 4 cores, equally hot depots, 4,096 in flight (1198c094, three runs of 30 s) | 41,600 (40,400-41,700) | 86 | 307 | none |
| 120 machines, equally hot depots, 24,576 in flight (one run of 15 s) | 73,000 | | | most attempts refused |
| the peak with 400 million objects, directly after their load of 329 s (a development build, one run) | 39,000 | 49 | | 2.5% |

[Admission](conflicts-as-congestion.md) limits the first two rates, while the servers use under one core each. In the third, compactions took 43% of the servers' CPU.

**Across zones** (c6b9db26, six machines, round trips of 30, 50 and 70 ms, 500 reassignments a second from one zone), [preferring that zone](preferred-zones.md) gave a p50 of 35 ms and a p99 of 50 in two runs of 10 s. One run without had 94 and 330.

An import [groups the objects that its references link](cold-start.md), so commits have 1.1 to 1.2 shards from the start, and not 3.9 (single runs on five servers).
Data without references is placed only by its transactions, and can miss until then. Declare [groups](../docs/data-modelling.md#groups) to avoid that.

### Interfaces at 71a8bb81

`bench/interfaces.sh` at 71a8bb81, with five servers on a [32-core machine](#one-machine): medians of three runs, in two of which the host was contended. A command's time is mostly the start of its process.

| one call | Go | TypeScript | HTTP | gRPC | command |
|---|--:|--:|--:|--:|--:|
| read 1 × 200 B | 0.75 | 1.6 | 0.77 | 0.98 | 31 |
| write 1 × 200 B | 0.84 | 1.6 | 1.2 | 1.4 | 34 |
| read 1,000 × 200 B | 4.6 | 10 | 11 | 5.4 | |
| write 1,000 × 200 B | 7.0 | 13 | 14 | 9.6 | |
| read 1 × 1 MB | 3.7 | 5.3 | 8.1 | 6.3 | 46 |
| write 1 × 1 MB | 11 | 18 | 19 | 11 | 47 |

256 workers write 83,400 single objects a second, and four workers 278,000 in batches of 1,000.
The command, and a write of 1 MB over HTTP, are [slower than in b69ded6](interface-times.md), by 6 to 11 ms.

### Import and backup at 71a8bb81

The same runs, with 500,000 values of 200 bytes. Objects that references link are placed together, so they take **about twice as long as in b69ded6** to import or restore.

| seconds | `import` | `backup` | `restore` |
|---|--:|--:|--:|
| without references | 2.6 | 0.54 | 2.1 |
| linked | 5.3 | 0.55 | 4.4 |

### 33 million objects

Commit b90b8991, one run on a [32-core machine](#one-machine). Five servers with a `--memory` of 2 GiB each had all of 33.3 million objects, in 5.4 GiB on one shared disk. The invariants were not checked.

```sh
CPUS=6 ROUNDS=1 DURATION=10s bench/restart.sh 2GiB --fleet large --shipments 33000000 --references=false
```

| step | result | peak memory, MiB |
|---|---|--:|
| load | 206,000 objects/s | |
| reassignments from 512 workers, on four shards each | 6,800 txn/s, p99 166 ms | 1,747 |
| restart of all five after a kill | 4.1 s | 1,533 |
| one reassignment at a time, after the page cache was dropped, while compactions ran | p50 7.7 ms, p99 57 ms | 1,536 |
| rebuild of an emptied server, without other load | 14.1 s, or 344 MiB/s of files | 2,029 |

### Reading the change feed

Commit cc40037, on a [32-core machine](#one-machine) with five servers on 16 cores: the median (range) of three runs. The backlog is about 600,000 reassignments, of four changes and 2 KB each.
`go run ./internal/testing/feedbench --partitions N [--consumer]` reads it in one process, with `GOGC=400`.

| reader of a backlog | txn/s | servers' CPU |
|---|--:|--:|
| `qgraph changes` | 47,900 (43,900-48,100) | |
| Go, whole feed | 93,000 (88,000-100,000) | 29 |
| Go, 4 partitions | 209,000 (207,000-217,000) | 25 |
| Go, a consumer with 8 partitions | 189,000 (186,000-203,000) | 38 |
| Go, 16 partitions | 180,000 (165,000-184,000) | 60 |

The next table offers 40,000 txn/s for 3 to 5 s (`bench regional --groups --hot-uniform --rate 40000`), beside `qgraph changes --consumer --follow`.
That is about these servers' capacity, so the rows under 40,000 have misses.

| in use | txn/s | servers' CPU | consumer's lag after 5 s |
|---|--:|--:|--:|
| none | 43,100 (40,000-45,500) | 334 | |
| the change feed | 41,900 (33,400-42,200) | 358 | |
| a consumer | 30,600 (22,800-41,000) | 435 | 2.5 to 3.1 s |
| a consumer with 4 partitions | 27,300 (26,700-35,100) | 500 | 0.1 to 0.2 s |
| previous values of every key, and no reader | 24,200 (23,500-26,300) | 550 | |

So **give a consumer partitions at such rates**, leave CPU for it, and keep previous values only for the prefixes that need them. On five servers, more than four partitions only add work.

### Continuous backup and restore

`bench/backup.sh` on a [32-core machine](#one-machine): five servers on 20 cores, the driver on 8, and the readers on 4. **These are single runs**, of commit d716e9a.

`continuous --groups` offers 40,000 txn/s for 6 s, and each row adds a feature. That rate saturates these servers, so the last three rows have misses, and show their capacity.

| in use | txn/s | servers' CPU per commit, us | backup's CPU per commit, us | backup's highest lag |
|---|--:|--:|--:|--:|
| none | 41,800 | 348 | | |
| the change feed | 39,300 | 393 | | |
| a continuous backup to a directory | 36,600 | 430 | 24 | 1.1 s |
| two indexes, both changed by each commit | 25,000 | 624 | 25 | 1.4 s |
| a consumer with one partition, which lagged by 6 s | 22,300 | 714 | 29 | 1.3 s |

On 30 machines (81e23616, one run), a backup, two indexes, a consumer with four partitions and a standby together raised the servers' CPU from 452 to 1,000, and lowered the rate to 24,300.
The backup lagged by up to 3.9 s, and the consumer by 12 s.

A backup that had been stopped caught up at 120,000 txn/s, on its 4 cores. A reassignment takes about 600 bytes in the archive.

| `restore --groups --fleet large`: 2,270,000 objects | seconds | b69ded6 |
|---|--:|--:|
| no index | 13.5 | 20.9 |
| two indexes on 2 million objects | 23.5 | 55.2 |

The command itself takes 11 to 15 us of CPU per object. A larger cluster was not measured. The [journal](parallel-backup.md) has repeated runs of a smaller restore.

### A standby with redo segments

The large fleet with equally hot depots, offered 40,000 reassignments a second. The lag is that of `status`. The promotion follows a kill of the primary and the follower under load, and ends with a client's first commit.
The fleet's invariants held in each promoted standby.

| | txn/s | lag: median, maximum | promotion |
|---|--:|--:|--:|
| one machine (`bench/standby.sh`, a primary with F=0), median of three runs | about 40,000 | 1.1 s, 2.4 s | 1.1 to 3.1 s |
| two clusters of 30 machines (81e23616), one run of 30 s | 40,000 | 3.9 s, 8.3 s | |
| the same with two indexes, a backup and a consumer | 24,300 | 8 s, 15 s | 7.7 s |

**A lag under 2 s at the peak is not reached on separate machines,** where it rose throughout the run. Seeding took 18 s there. The [journal](standby.md) has further runs.
A planned switch of small clusters pauses writes for 1.1 to 1.4 s (`TestDrill` in `test/standby`).

### Per-depot lists

20,000 depots in groups, with an index that is [partitioned by depot](../docs/indexes.md#partitioning-by-a-field) and one on `words[]:nocase`, in a development build of this release. Five servers with TLS and all clients shared the 32 cores of a busy host.
Each figure is the median of 21 or 15 calls in one run, directly after the import. A watch is timed until its first frame. The [journal](partitioning-by-field.md#each-call-on-2-and-20-million-objects) has the commands, and the same calls with range rights and a schema.

| 2 million; 20 million objects | Go | TypeScript | HTTP | gRPC | command | function |
|---|--:|--:|--:|--:|--:|--:|
| An object by its key | 1.4; 4.4 | 6.1; 11 | 3.1; 5.3 | 2.9; 5.1 | 45; 61 | |
| A depot's first 20 | 4.4; 12 | 9.3; 15 | 5.6; 12 | 6.5; 12 | 49; 76 | 6.7; 14 |
| Sum of a depot's 91; 991 | 4.1; 8.2 | 7.2; 12 | 5.5; 12 | 5.2; 14 | 56; 76 | 6.2; 13 |
| The first 20 with a word | 3.7; 13 | 7.1; 22 | 5.1; 16 | 5.4; 18 | 46; 80 | 6.1; 18 |
| Live first 20 | 53; 95 | 59; 99 | 85; 97 | 99; 100 | 147; 147 | |
| Live sum | 55; 88 | 58; 48 | 88; 99 | 51; 64 | 153; 145 | |
| Live first 20 with their trucks | 93; 88 | 101; 108 | 97; 101 | 100; 94 | 153; 157 | |
| JSON Patch of an indexed field | 4.0; 9.4 | 11; 20 | 6.7; 8.4 | 7.3; 9.9 | 48; 60 | 6.6; 8.8 |
| Put that changes both indexes | 7.8; 11 | 9.5; 19 | 7.0; 12 | 7.2; 12 | 52; 63 | 7.5; 14 |

The first search after the import took 0.9 s and 2.2 s. With 2 million objects, 30,000 different live lists of 20 opened in 5.0 s, on 60 clients.
They raised the p99 of 3,000 reassignments a second from 28 to 90 ms, and a change reached its frame after 87 ms, or 135 at the p99.

### Schemas and range rights

Five servers with 128 shards and all clients shared 8 cores of a busy AMD EPYC, in development builds of this release.

| [schemas](../docs/schemas.md), with values of 150 bytes | time |
|---|--:|
| The check of one value (`go test ./internal/base/schema -bench .`) | 14 µs |
| The slowest of five costly checks just below the limit of steps | 0.31 s |
| `import` of 200,000 objects without a schema, and with one; three alternating runs | 0.68 to 0.83 s; 0.90 to 0.93 s |
| `schema check` and `schema set` of 600,000 objects; one run | 1.8 s; 5.3 s |

30,000 live lists of 20,000 depots, on one index of 200,000 objects, in 3,000 TLS sessions, with 1,000 transfers a second. Each cell has the median and, in brackets, the p99, in milliseconds.

| rights | first frame | from a transfer's start to its frame | query, 320 at once | read by key, 320 at once |
|---|--:|--:|--:|--:|
| [Ranges](../docs/security.md#ranges), three runs | 140 to 141 (247) | 95 to 104 (126 to 184) | 31 to 50 (97 to 150) | 13 to 19 (55 to 103) |
| The whole prefix, two runs | 140 to 141 (245) | 96 to 97 (125 to 134) | 26 to 35 (83 to 108) | 8 to 11 (42 to 48) |

Three further runs of those builds [stalled](handshake-storm.md); with the limit on TLS handshakes, none of five did. A session for each list did not fit on these cores, and has not been measured.

```sh
go build -o /tmp/qgraph ./cmd/qgraph && go -C bench build -o /tmp/rangerights ./rangerights
bench/rangerights/run.sh /tmp/qgraph /tmp/rangerights -duration 5s -lists-per-session 10      # -prefix-right for the comparison
```

### Growth from 5 to 50 servers

Commit b90b8991 grew from 5 servers to 50 in 50 s (two runs), all on one [32-core machine](#one-machine), under 2,000 reassignments a second. In the run that recorded latencies,
the p99 was 34 ms during the growth and 10 ms after it. Before it, just after the load, it was 111 ms. No request failed, and no check.

```sh
go build -o bench/bin/ ./cmd/qgraph && cd bench
go run ./rebalancing -qgraph bin/qgraph -servers 5 -bench-flags "--rate 2000" -steps idle:6,grow:45,idle:5
```

### Size of the cluster

These are counts from the [simulator](../docs/testing.md#cost-of-a-commit), with one seed, and with servers that use no CPU time. No more than 120 real servers have run.
Each server has 100 commits a second. One in ten is on three shards, and the others are on one.

| between servers: messages, frames, bytes | 120 servers, 2,048 shards | 1,000 servers, 16,384 shards |
|---|--:|--:|
| per commit | 13.0, 8.6, 1,400 | 13.9, 9.6, 1,969 |
| per idle server and second | 0, 39, 2,204 | 0, 39, 2,192 |
| per server, in the second after a leader's replica starts to move | 7.3, 164, 11,200 | 7.0, 162, 11,000 |
| per server, in the 3 s after another has crashed and returned | 280, 567, 46,300 | 220, 470, 39,100 |
| per server and shard, at the first start | 3.7, 0.5, 112 | 3.5, 0.4, 99 |

With the default 1,024 shards, no data and 600 commits a second, five simulated servers grew to 1,000 in 12 s. The p99 was 6.1 ms before and 6.5 ms meanwhile, and the slowest commit took 21 ms.

## Against PostgreSQL at 1d2adedc

Commit 1d2adedc, which lacks the later fixes of locks, admission and memory. Five servers had 16 cores and the driver 12, with the small fleet and equally hot depots.
A figure is the median (range) of three alternating runs of 8 s, on new clusters. qgraph's CPU includes the spinning of its helper threads.

| | in flight | txn/s | p50 | p99 | CPU | client CPU |
|---|--:|--:|--:|--:|--:|--:|
| **qgraph**, plain code | 96 | 36,767 (34,747-37,062) | 2.4 | 5.9 (5.8-6.2) | 394 | 170 |
| | 128 | 41,546 (40,002-41,831) | 2.9 | 6.8 (6.7-7.3) | 348 | 161 |
| **qgraph**, `Call` | 64 | 27,014 (22,976-28,090) | 2.1 | 5.8 (5.5-7.2) | 564 | 97 |
| PostgreSQL, row locks | 64 | 16,862 (16,637-16,933) | 3.5 | 7.3 (7.3-7.7) | 634 | 246 |

```sh
DRIVER_CPUS=16-27 bench/compare.sh -workload regional -duration 8s -settle-timeout 3s -initial-warm-up 7s \
  -systems qgraph,postgresql -levels plain=96,128 -levels Call=64 -levels 'row locks=64'
```
