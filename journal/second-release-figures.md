# Figures of the second release

This was the performance page of 141b739. The [current page](../docs/performance.md) keeps the sections that were not measured again.

**qgraph does not reach its headline target.** On five servers it commits 3.2 times as many reassignments as the best
peer, not five times, at a third of the CPU per commit. On 120 machines it holds 40,000 transactions a second on 400 million
objects through two failures, but with a p99 of about 90 ms instead of 10, and with hot depots only if they use counters.

[benchmarks.md](../docs/benchmarks.md) has the workloads and the method. All figures are with F=2 and syncs on.

| | target | measured | met |
|---|---|---|---|
| T1 | 5 times the best peer, at 150 us of server CPU per commit | 3.2 times, at 207 us; with counters 3.9 times, at 141 us | no |
| T2 | One client's p50 half the best peer's | 1.00 ms against 1.46 | no |
| T3 | 40,000 txn/s on 120 machines at 1 ms round trip: p99 10 ms, hot 25 ms | Plain code holds 12,000 txn/s at 59 and 63 ms. Counters hold 40,000 at 89 and 96 ms. The round trip was 2 to 5 ms. | no |
| T4 | 40,000 txn/s on 120 processes of one machine, p99 50 ms | Plain code holds 13,000 txn/s at 135 ms. Counters hold 40,000 at 122 ms. | no |
| T5 | 80% of linear up to 120 machines, and 400,000 txn/s | 56% (48% with counters); 60,400 (142,300) txn/s. Servers per commit do not grow. | no |
| T6 | Two servers fail at peak: a stall of 100 ms (killed) or 400 ms (silent), and no error | 120 machines: 228 to 713 ms killed, 299 paused, 494 cut off. 120 local servers: 352 and 1,180 ms. 15 local servers at 5,000 txn/s: 37 and 106 ms. No error. | partly |
| T7 | One depot: 1,000 txn/s at 1.1 attempts; 20,000 with counters | 2,459 at 1.02; 20,340 with counters, in two runs of three | yes, narrowly |
| T8 | Boards at peak: views 50 ms, visible 250 ms, reassignments half slower | Overloaded at full size. At a fifth: 148 ms, 237 ms, 2.3 times. [On five servers](#hot-objects-and-boards) at a tenth: 16 ms, 152 ms, 2.6 times. | no |
| T9 | Overload | See [guarantees.md](../docs/guarantees.md#overload) | partly |
| T10 | Replacing a server at peak at most doubles the p99 | 95 ms against 89, with counters; see also [Rebalancing](earlier-figures.md#rebalancing) | yes, with counters |
| T11 | 1% loss at peak: the full rate, p99 50 ms | The full rate; 92 ms against 89 without loss, with counters | partly |
| T12 | Memory within its limit, restart in 10 s, import of 100,000 objects/s | 5% over [the smallest limit](earlier-figures.md#data-larger-than-memory); 1.9 to 4.5 s; [231,000](earlier-figures.md#import-and-backup) | nearly |

What limits it, with the attempts made, is in the journal: [the client's CPU](client-cpu.md), [cache misses](commit-cpu.md) and
[the cost of using several cores](lanes.md) (T1), [syncs and wake-ups](single-client-latency.md) (T2),
[frames per commit](frames-per-commit.md) (T3 to T5), [one round trip per transaction on a hot object](hot-objects.md) (T3, T4),
[failure detection](failover.md) (T6) and [watchers](watch-load.md) (T8).

## One machine

Commit c331aa6, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk: 0.1 to 0.3 ms per sync, and 21 us per
loopback round trip. The invariants held in every run.

### Against PostgreSQL 18 and etcd 3.7

`bench/compare.sh`: five members on 16 cores, the driver on 4, the small fleet, hot depots chosen uniformly, closed loop.
Each figure is the median (range) of three rounds of 3 s; throughput is at the best concurrency tried. No request failed.

| | txn/s | in flight | p99 there, ms | server CPU per commit, us | one client, p50 ms | one depot, 64 in flight: txn/s | attempts |
|---|--:|--:|--:|--:|--:|--:|--:|
| **qgraph**, read-modify-write | 58,587 (54,346-59,037) | 2,048 | 103 | 207 | 1.00 (0.94-1.01) | 2,703 (2,544-2,991) | 1.02 |
| PostgreSQL, row locks | 18,361 (17,764-18,588) | 128 | 18 | 621 | 1.47 (1.42-1.63) | 571 (557-586) | 1.00 |
| PostgreSQL, `SERIALIZABLE` | 15,646 (14,245-16,256) | 96 | 16 | 747 | 1.46 (1.37-1.54) | 568 (505-600) | 2.35 |
| etcd | 7,097 (7,044-7,621) | 256 | 100 | 1,737 | 2.62 (2.48-2.64) | 332 (327-373) | 1.05 |
| **qgraph**, counters | 89,576 (88,576-98,290) | 2,048 | 58 | 141 | 1.03 (0.98-1.06) | 22,036 (19,795-22,701) | 1.00 |
| PostgreSQL, stored procedure | 23,094 (22,063-23,310) | 128 | 13 | 446 | 1.18 (1.14-1.29) | 863 (823-940) | 1.00 |

With 1,024 in flight, read-modify-write commits 54,357 txn/s at a p99 of 44 ms. With one client the servers busy-poll, and use 5 ms of CPU per commit.

### Against v0.1.0

`qgraph bench reassign --warm-up 7s --duration 3s`, the two versions alternately, three runs each: median (range).

| flags | version | txn/s | p50 ms | p99 ms | server CPU per commit, us |
|---|---|--:|--:|--:|--:|
| `--pin-servers 0-15 --server-cpus 4 --concurrency 512` | v0.1.0 | 14,551 (14,451-14,586) | 11.3 | 983 (672-995) | 777 (772-789) |
| | now | 33,840 (32,827-37,437) | 11.2 | 261 (254-264) | 153 (142-189) |
| `--servers 15 --rate 5000 --warm-up 3s` | v0.1.0 | 5,000 | 7.0 | 20.7 (17.9-21.8) | 4,117 (4,092-4,120) |
| | now | 5,000 | 3.6 | 8.6 (7.4-9.0) | 1,621 (1,581-1,629) |
| `--servers 120 --fleet large --shipments 500000 --latency 0.5ms --concurrency 600` | v0.1.0 | 2,798 (2,486-3,086) | 138 | 1,737 (1,704-1,769) | 9,770 (8,830-11,043) |
| | now | 11,970 (11,761-12,351) | 48 | 94 (90-96) | 2,100 (2,027-2,128) |

In the first setting the p99 is the queue of the hottest depot, which is saturated.

### Load and failures

`qgraph bench reassign --warm-up 7s --duration 5s`, one run each. A fault hits two servers, with `--fault-at 2s`.

| servers | flags | p50 ms | p99 ms | hot p99 ms | slowest affected, ms | p99 of the others, before and during, ms |
|---|---|--:|--:|--:|--:|--:|
| 5 | `--rate 2000` | 3.3 | 7.5 | 7.8 | | |
| | `--rate 10000` | 4.1 | 14 | 13 | | |
| | `--rate 20000` | 7.7 | 22 | 24 | | |
| | `--rate 40000` (*) | 116 | 14% missed | missed | | |
| | `--rate 40000 --counters` (*) | 11 | 22 | 22 | | |
| `--servers 15 --rate 5000` | `--fault kill` | 4.1 | 9.5 | 11 | 37 | 11, 8.6 |
| | `--fault pause` | 3.9 | 17 | 13 | 102 | 8.5, 39 |
| | `--fault cut` | 4.0 | 13 | 19 | 106 | 8.0, 48 |
| | `--latency 0.5ms` | 10 | 18 | 21 | | |
| | `--latency 0.5ms --loss 0.01` | 14 | 38 | 39 | | |
| `--servers 120 --fleet large --shipments 500000 --latency 0.5ms` | `--rate 4000` | 21 | 31 | 42 | | |
| | `--rate 10000` | 45 | 95 | 112 | | |
| | `--rate 13000` | 63 | 135 | 676 | | |
| | `--rate 16000` | 69 | 444 | 5,046 | | |
| | `--counters --concurrency 4096`: 53,132 txn/s | 76 | 127 | 129 | | |
| the same with `--counters --rate 40000` | no fault (*) | 68 | 122 | 123 | | |
| | `--fault kill` (*) | 71 | 129 | 130 | 352 | 117, 122 |
| | `--fault pause`: 36,638 txn/s | 64 | 930 | 934 | 1,180 | 122, 110 |
| | `--loss 0.01` (*) | 70 | 155 | 156 | | |

(*) These runs start a cold cluster at 40,000 txn/s, and refused 15,000 to 44,000 transactions with `ErrOverloaded` outside the measured
5 s. Within them, only the plain run at 40,000 had misses. The other runs had no error.

The host was contended during the five runs on 5 servers: the virtual CPUs waited for 6% of their running time, against at most 1% in
the others. The benchmark does not count a transaction as affected if only its coordinator failed. Loss is emulated, with the short
retransmission timeout of Linux 6.15 and later.

## Separate machines

Commit c92a508, on 120 virtual machines of 4 cores with `--memory 8GiB`, and 16 drivers of 8 cores with 13 clients each. A sync takes about
0.5 ms. Traffic passes through user-space tunnels that use the machines' own cores: **the round trip is 2 ms at low load, and
5 ms (10 ms at p90) at 40,000 txn/s**, so T3's 1 ms could not be set. Processors differ by up to a factor of two. Each row is one run
of 6 to 10 s, merged from all drivers:

```sh
qgraph bench reassign --address $SERVERS --fleet full --steps run --clients 13 --rate 2500 --part $I/16 --start-at $TIME --json
```

The servers held 400 million objects, loaded in under two minutes, at 2.6 GB of disk each. Peak memory was 7.6 GiB. After the kills and pauses, a check of
every object found each shipment on exactly one truck. `qgraph chaos` recorded 109,156 commits beside the first kill, the pause, the partition
and the rebuild, and found no violation.

| workload | offered txn/s | p50 ms | p99 ms | hot p99 ms | attempts | frames per commit |
|---|--:|--:|--:|--:|--:|--:|
| `reassign` | 4,000 | 18 | 48 | 53 | 1.00 | 70 |
| | 12,000 | 19 | 59 | 63 | 1.01 | 50 |
| | 16,000 | 23 | 101 | 745 | 1.01 | 46 |
| | 20,000 | 28 | 1,155 | 1,819 | 1.03 | 44 |
| | 40,000 | 68 | 9,699 | 5% missed | 1.16 | 37 |
| `--hot-fraction 0` | 20,000 | 27 | 147 | | 1.01 | 42 |
| | 40,000 | 57 | 205 | | 1.06 | 35 |
| `--counters` | 40,000 | 26 | 89 | 96 | 1.00 | 31 |

A plain read-modify-write holds a hot object for at least one round trip between its leader and a client. At 40,000 txn/s the
hottest depot gets 445 a second, which needs a round trip below 2 ms under load. On a slower network, use counters for such objects.

Failures at 40,000 txn/s with counters. No request failed. In the rows with (*), one further server was down throughout.

| event | p99 ms | slowest affected, ms | p99 of the others, before and during, ms |
|---|--:|--:|--:|
| two servers of one replica set killed, just after an overloaded run | 220 | 713 | 199, 228 |
| two of one replica set killed (*) | 89 | 228 | 93, 90 |
| two others killed (*) | 91 | 266 | 87, 96 |
| two paused | 87 | 299 | 84, 86 |
| two cut off (*) | 95 | 494 | 90, 103 |
| one rebuilt from an empty disk: the first 47 s of 88 | 95 (125 in the worst second) | | |
| 1% loss on all that servers send (*) | 92 | | |

With 30,000 watching clients and views of about 113 objects (`bench board --fleet large --counters --view-depots 1 --position-rate 0`), on 119 servers:

| reassignments/s | views/s | reassign p99 ms | view p99 ms | commit to visible p99 ms |
|--:|--:|--:|--:|--:|
| 8,000, no watcher | 0 | 35 | | |
| 8,000 | 1,200 | 79 | 148 | 237 |
| 40,000 | 6,000 | 5% refused; p50 168 | 5% refused; p50 326 | 705 |

Scale-out, in a closed loop on `--fleet large`, with two drivers per 15 servers. Each commit had 4 to 4.5 prepares and 20 to 22
replica writes at every size. Frames per commit grow, because the same messages spread over more links.

| servers | `--hot-fraction 0`, 384 in flight per driver: txn/s | frames | `--counters`, 1,024 per driver: txn/s | frames |
|--:|--:|--:|--:|--:|
| 15 | 13,539 | 15 | 37,115 | 5 |
| 30 | 24,599 | 20 | 65,610 | 7 |
| 60 | 39,879 | 26 | 103,558 | 11 |
| 120 | 60,381 | 30 | 142,334 | 15 |

## Hot objects and boards

Five servers with `--server-cpus 3` on the [32-core machine](#one-machine): the median (range) of three runs.

| `qgraph bench hot --concurrency 64 --clients 64 --warm-up 7s --duration 3s` | txn/s | attempts | p99 ms | largest clock |
|---|--:|--:|--:|--:|
| read-modify-write | 2,459 (2,286-2,530) | 1.02 | 39 | 16 |
| `--counters` | 20,340 (18,847-20,506) | 1.00 | 7.2 | 6 |

T8 at a tenth of its size is `qgraph bench board --view-depots 1 --position-rate 0 --rate 4000 --view-rate 600 --watchers 3000 --warm-up 5s`.
No request failed, and no watcher saw a truck and a shipment that disagreed.

| p99 of | target, ms | measured, ms | met |
|---|--:|--:|---|
| views | 50 | 16.2 (14.5-16.5) | yes |
| commit to visible | 250 | 152 (150-154) | yes |
| reassignments | 9.7: half more than the 6.5 (6.3-6.7) with `--view-rate 0 --watchers 0` | 16.9 (15.8-17.2) | **no** |

The [journal](hot-objects.md) has ten-minute runs on 50 hot depots, distant clients and wide writes, on earlier commits.

## Separate machines

Commit c92a508, on 120 virtual machines of 4 cores with `--memory 8GiB`, and 16 drivers of 8 cores with 13 clients each. A sync takes about
0.5 ms. Traffic passes through user-space tunnels that use the machines' own cores: **the round trip is 2 ms at low load, and
5 ms (10 ms at p90) at 40,000 txn/s**, so T3's 1 ms could not be set. Processors differ by up to a factor of two. Each row is one run
of 6 to 10 s, merged from all drivers:

```sh
qgraph bench reassign --address $SERVERS --fleet full --steps run --clients 13 --rate 2500 --part $I/16 --start-at $TIME --json
```

The servers held 400 million objects, loaded in under two minutes, at 2.6 GB of disk each. Peak memory was 7.6 GiB. After the kills and pauses, a check of
every object found each shipment on exactly one truck. `qgraph chaos` recorded 109,156 commits beside the first kill, the pause, the partition
and the rebuild, and found no violation.

| workload | offered txn/s | p50 ms | p99 ms | hot p99 ms | attempts | frames per commit |
|---|--:|--:|--:|--:|--:|--:|
| `reassign` | 4,000 | 18 | 48 | 53 | 1.00 | 70 |
| | 12,000 | 19 | 59 | 63 | 1.01 | 50 |
| | 16,000 | 23 | 101 | 745 | 1.01 | 46 |
| | 20,000 | 28 | 1,155 | 1,819 | 1.03 | 44 |
| | 40,000 | 68 | 9,699 | 5% missed | 1.16 | 37 |
| `--hot-fraction 0` | 20,000 | 27 | 147 | | 1.01 | 42 |
| | 40,000 | 57 | 205 | | 1.06 | 35 |
| `--counters` | 40,000 | 26 | 89 | 96 | 1.00 | 31 |

![Latency of reassign against load, on 120 machines](images/latency.svg)

A plain read-modify-write holds a hot object for at least one round trip between its leader and a client. At 40,000 txn/s the
hottest depot gets 445 a second, which needs a round trip below 2 ms under load. On a slower network, use counters for such objects.

Failures at 40,000 txn/s with counters. No request failed. In the rows with (*), one further server was down throughout.

| event | p99 ms | slowest affected, ms | p99 of the others, before and during, ms |
|---|--:|--:|--:|
| two servers of one replica set killed, just after an overloaded run | 220 | 713 | 199, 228 |
| two of one replica set killed (*) | 89 | 228 | 93, 90 |
| two others killed (*) | 91 | 266 | 87, 96 |
| two paused | 87 | 299 | 84, 86 |
| two cut off (*) | 95 | 494 | 90, 103 |
| one rebuilt from an empty disk: the first 47 s of 88 | 95 (125 in the worst second) | | |
| 1% loss on all that servers send (*) | 92 | | |

With 30,000 watching clients and views of about 113 objects (`bench board --fleet large --counters --view-depots 1 --position-rate 0`), on 119 servers:

| reassignments/s | views/s | reassign p99 ms | view p99 ms | commit to visible p99 ms |
|--:|--:|--:|--:|--:|
| 8,000, no watcher | 0 | 35 | | |
| 8,000 | 1,200 | 79 | 148 | 237 |
| 40,000 | 6,000 | 5% refused; p50 168 | 5% refused; p50 326 | 705 |

Scale-out, in a closed loop on `--fleet large`, with two drivers per 15 servers. Each commit had 4 to 4.5 prepares and 20 to 22
replica writes at every size. Frames per commit grow, because the same messages spread over more links.

| servers | `--hot-fraction 0`, 384 in flight per driver: txn/s | frames | `--counters`, 1,024 per driver: txn/s | frames |
|--:|--:|--:|--:|--:|
| 15 | 13,539 | 15 | 37,115 | 5 |
| 30 | 24,599 | 20 | 65,610 | 7 |
| 60 | 39,879 | 26 | 103,558 | 11 |
| 120 | 60,381 | 30 | 142,334 | 15 |

![Throughput with counters against servers](images/scaling.svg)
