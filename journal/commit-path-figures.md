# Figures of the rewritten commit path

## The release

**Commit 7f7a50ca meets only T9's rate for `Call`.** [Another file](earlier-figures.md#7f7a50ca) has the medians. The invariants held in every run.

| | target | result |
|---|---|---|
| T1 | 5 times row locks, at no higher p99; 100 and 50 us of CPU | missed: 2.1 times, at 1.07 times the p99; 515 and 182 us. Allocations were not measured. |
| T2 | 3 times the stored procedure, at no higher p99 | missed: 1.2 times, at 1.3 times the p99 |
| T3 | one client's p50 and p99 below PostgreSQL's | the p50 is, with 1.3 against 1.7 ms; the p99 is not, with 4.8 against 2.6 |
| T4 | 100,000 txn/s without locality | missed: 47,000, against b69ded6's 37,000 |
| T9 | 20,000 with `Call` on one depot; plain code no worse | `Call` met: 21,300, in runs of only 8 s. Plain code did 2,811 in one run, below the 4,050 that b69ded6 did on another machine. |
| T10 | goodput 85%, prompt refusals, no unknown outcome | missed in one run: 22%, a p99 of 5.6 s, and 1,216, [with a faulty driver](conflicts-as-congestion.md#a-collapse-that-was-the-drivers). The deaths of servers were not run. |
| T14 | 750 us and 10 KB per commit | missed: 1,190 us and 29 KB, on the small fleet with declared groups |

No measured level had a median p99 at or below PostgreSQL's. The comparison is [the earlier command](#method) with `plain=1,128,96`, `Call=64`, `'row locks=1,64'` and `procedure=64`.
A sync took 177 us. The cores waited 79 s for the host, and used 11,641 s. After 2 s, commits had 1.21 shards, and placement was not yet reported as settled.

| txn/s, p50 and p99 in ms | round 1 | 2 | 3 |
|---|--:|--:|--:|
| plain code, 1 in flight | 623; 1.38; 4.80 | 718; 1.18; 5.05 | 676; 1.33; 3.34 |
| 128 | 36,970; 3.20; 8.06 | 33,064; 3.46; 10.81 | 30,594; 3.60; 15.29 |
| 96 | 33,066; 2.69; 6.78 | 29,080; 2.96; 9.02 | 29,561; 2.93; 8.70 |
| `Call`, 64 | 20,922; 2.77; 8.45 | 22,043; 2.65; 7.78 | 21,273; 2.59; 8.89 |
| row locks, 1 | 576; 1.66; 2.61 | 557; 1.69; 3.02 | 662; 1.48; 2.21 |
| row locks, 64 | 14,156; 3.85; 8.13 | 11,751; 4.13; 36.35 | 16,733; 3.57; 6.97 |
| procedure, 64 | 17,707; 3.17; 6.43 | 15,540; 3.60; 7.07 | 19,004; 3.07; 6.46 |

The plot is `plot comparison` of the same command on the small fleet, with `-rounds 1 -duration 2s -initial-warm-up 4s`:

| | in flight: txn/s at the p99 in ms |
|---|---|
| qgraph, plain | 16: 10,971 at 3.94; 64: 29,928 at 4.96; 128: 41,108 at 7.01; 256: 36,878 at 32.51; 512: 59,017 at 23.93 |
| qgraph, Call | 16: 6,894 at 5.44; 64: 27,178 at 6.33; 128: 35,516 at 8.83; 256: 43,064 at 14.59; 512: 39,493 at 69.63 |
| PostgreSQL, row locks | 16: 6,730 at 3.79; 32: 12,473 at 4.29; 64: 16,558 at 7.42; 128: 17,028 at 18.43 |
| PostgreSQL, procedure | 16: 8,578 at 2.8; 32: 14,702 at 3.31; 64: 20,194 at 5.73; 128: 20,972 at 15.23 |

The other runs were on another machine, each on a new cluster. Its cores waited 666 s for the host in the first round, and under 20 s in each later one.

```sh
P="--pin-servers 0-15 --server-cpus 4"; H="--single-depot --clients 50 --latency 0.5ms --warm-up 4s"
taskset -c 16-27 qgraph bench reassign $P --fleet large --hot-uniform --concurrency 1024 --warm-up 5s --duration 15s   # T4
qgraph bench regional --servers 20 --latency 0.5ms --rate 5000 --hot-uniform --groups --warm-up 3s --duration 8s      # T14
taskset -c 16-27 qgraph bench regional $P --hot-uniform --concurrency 128 --warm-up 4s --duration 4s                  # and --json-values, --tls
taskset -c 16-27 qgraph bench regional $P $H --call --concurrency 1024 --duration 8s                                  # T9; plain code: 400, 5s
taskset -c 5-31 qgraph bench overload --groups --pin-servers 0-4 --server-cpus 1 --duration 5s                        # T10
```

| txn/s, p99 in ms, servers' CPU in us | round 1 | 2 | 3 |
|---|--:|--:|--:|
| T4, b69ded6 | 14,427; 212; 541 | 37,020; 94; 329 | 40,155; 92; 303 |
| T4 | 23,822; 146; 436 | 51,353; 40; 285 | 47,048; 63; 300 |
| T14, b69ded6 | 4,823; 684; 1,517 | 5,027; 22; 1,411 | 5,018; 23; 1,424 |
| T14 | 5,042; 15; 1,143 | 4,995; 15; 1,190 | 5,010; 15; 1,193 |
| values edited in place | 40,432; 7.5; 355 | 37,086; 8.0; 390 | 41,419; 7.3; 348 |
| JSON values | 40,802; 7.1; 357 | 34,682; 8.4; 417 | 41,574; 7.1; 348 |
| TLS | 38,908; 7.9; 370 | 33,304; 9.3; 432 | 39,188; 7.9; 370 |
| T9, `Call` | 20,961; 80; 234 | 21,289; 71; 229 | 21,860; 72; 222 |

**The overload** offered 115,783 txn/s on a quiet host, and 6,276 committed, at 3.24 attempts each. The dispatchers missed 25,199. [An earlier build](earlier-figures.md#overload) kept 84% of a capacity of 18,300.
[Admission](admission.md#results) also did badly at over 60,000 arrivals a second. Whether the driver or the servers collapse was not examined.

**Cliffs.** At d09276e3, `bench mixed --settle` ran seeds 9000 to 9024 and 9025 to 9049 at the same time, on 16 cores each and one disk. 15 and 13 had a cliff. The cores waited 198 s for the host, and used 5,996 s.
Seeds 9004, 9013, 9018, 9022, 9027, 9035, 9038, 9040 and 9045 had refusals; the output of three other cliffs was lost. None was diagnosed. The earlier 11 of 50 had other seeds and one cluster, so this neither shows nor excludes a regression.

## With a polling helper

**Commit 57353e44 misses T1 to T4.** It has a [polling helper](polling-helper.md), and [finds groups without hints](location-hints.md#a-client-without-hints).

| | target | result |
|---|---|---|
| T1 | 5 times row locks, at no higher p99 | missed: 2.4 times, at 0.85 times the p99. In the first round the p99 was 4% higher. |
| | 100 us of server CPU and 50 us of client CPU per commit | missed: 438 and 171 us |
| T2 | 3 times the stored procedure, at no higher p99 | missed: 1.1 times, at 1.35 times the p99 |
| T3 | one client's p50 and p99 below PostgreSQL's | the p50 is, with 1.3 against 2.0 ms; the p99 is not, with 3.0 against 2.8 |
| T4 | 100,000 txn/s without locality | missed: 44,800, on the small fleet |

**Not measured:** T14, T4 on the large fleet, `Call` at the procedure's p99, and the comparison with b69ded6.

The command is the one [below](#method), with `plain=96` and `Call=64`. A sync took 202 us. The cores waited 61 s for the host, and used 8,637 s. No request failed, and both systems' invariants held.
Each measurement has new clients. After 2 s, commits had 1.21 shards, and the driver did not yet report placement as settled.

| system | round | txn/s | p50 ms | p99 ms | server CPU per commit, us | client CPU, us |
|---|--:|--:|--:|--:|--:|--:|
| qgraph, plain code, 96 in flight | 1 | 26,135 | 3.29 | 9.41 | 579 | 196 |
| | 2 | 33,105 | 2.61 | 7.71 | 438 | 171 |
| | 3 | 34,413 | 2.56 | 7.23 | 436 | 162 |
| PostgreSQL, row locks, 64 | 1 | 12,867 | 4.22 | 9.09 | 794 | 266 |
| | 2 | 13,902 | 3.92 | 8.13 | 693 | 249 |
| | 3 | 14,931 | 3.81 | 13.76 | 698 | 250 |
| qgraph, `Call`, 64 | 1 | 17,077 | 3.34 | 10.49 | 808 | 114 |
| | 2 | 18,937 | 3.01 | 9.47 | 708 | 98 |
| | 3 | 19,982 | 2.86 | 8.96 | 623 | 93 |
| PostgreSQL, stored procedure, 64 | 1 | 15,343 | 3.68 | 7.52 | 644 | 112 |
| | 2 | 16,695 | 3.34 | 7.04 | 556 | 100 |
| | 3 | 20,553 | 2.93 | 5.44 | 497 | 95 |

Just before, on the same machine, f958394b ran three rounds of 8 s. Plain code with 96 in flight did 15,040, 18,554 and 17,330 txn/s, at a p99 of 17.0, 13.6 and 14.7 ms. `Call` with 64 did 12,606 to 13,754, at 12.6 to 14.4 ms.
That understates it: the rounds were soon after the load, and the cores waited 110 s for the host in 1,907 s. On a quiet machine it had done 21,300 at 13.2 ms with 96 in flight.

**The gain is in latency, and hardly in the highest rate.** With 192 in flight, rounds of 3 s gave 35,900 txn/s at 16 ms, no better than the earlier figures below. `bench reassign` with 1,024 in flight, in three alternating runs of 5 s,
did 37,318, 41,086 and 44,978 txn/s at f958394b, and 43,667, 44,829 and 44,954 now. [The earlier figures](earlier-figures.md#against-postgresql-18) have the other short rounds.

## Before

**Commit 921a8f98 misses T1, T2 and T3 on the large fleet.**

| | target | result |
|---|---|---|
| T1 | 5 times row locks, at no higher p99 | missed: 2.5 times, at 1.6 times the p99 |
| | 100 us of server CPU and 50 us of client CPU per commit | missed: 425 and 164 us |
| T2 | 3 times the stored procedure, at no higher p99 | missed: 1.3 times, at 3.3 times the p99 |
| T3 | one client's p50 and p99 below PostgreSQL's | missed in one run of 10 s: the p50 is 5% lower, which one run cannot establish, and the p99 is 2.7 times as high |

**Not measured:** T4, T14, T1's allocations, the comparison with b69ded6, other numbers in flight (so neither the highest throughput nor that at PostgreSQL's p99),
`--server-cpus 2`, JSON values, TLS and four clients. These runs say nothing about T5 to T17.

### Method

```sh
DRIVER_CPUS=16-27 bench/compare.sh -workload regional -fleet large -rounds 3 -keep-clusters -duration 30s -qgraph-threads 4 \
  -settle-timeout 3s -initial-warm-up 5s -systems qgraph,postgresql \
  -levels plain=192 -levels Call=192 -levels 'row locks=64' -levels procedure=64
```

An otherwise idle virtual machine with 32 AMD EPYC cores: five members on 16, the driver on 12, 219 us per sync and 16 us per loopback round trip.
Its cores waited 111 s for the host, and used 9,006 s. PostgreSQL was 18.6. Hot depots were equally hot.
The load placed the objects. After 2 s, commits had 1.20 shards, and the driver did not yet report placement as settled.

To save time, each system was loaded once, and stayed up without load on the same cores while the other was measured.
No request failed. qgraph's invariants held after the third round. A timeout of 560 s around the command expired about 10 s after the last measurement, during
PostgreSQL's check or shutdown. The driver printed no error, but its exit status was lost.

### Three alternating rounds of 30 s

| system | round | txn/s | p50 ms | p99 ms | server CPU per commit, us | client CPU, us |
|---|--:|--:|--:|--:|--:|--:|
| qgraph, plain code, 192 in flight | 1 | 28,368 | 5.73 | 19.33 | 511 | 182 |
| | 2 | 37,269 | 4.58 | 13.63 | 406 | 164 |
| | 3 | 35,946 | 4.77 | 13.50 | 425 | 162 |
| PostgreSQL, row locks, 64 | 1 | 13,280 | 3.57 | 8.16 | 660 | 235 |
| | 2 | 14,423 | 3.74 | 8.38 | 663 | 239 |
| | 3 | 15,646 | 3.65 | 11.20 | 659 | 241 |
| qgraph, `Call`, 192 | 1 | 24,355 | 6.97 | 22.40 | 585 | 133 |
| | 2 | 24,355 | 6.97 | 21.63 | 623 | 131 |
| | 3 | 24,649 | 6.91 | 20.61 | 622 | 132 |
| PostgreSQL, stored procedure, 64 | 1 | 17,209 | 3.25 | 6.46 | 561 | 100 |
| | 2 | 18,118 | 3.07 | 6.50 | 513 | 96 |
| | 3 | 20,350 | 2.96 | 5.60 | 502 | 94 |

Plain code is over a fifth slower just after the load than in the later rounds. qgraph's CPU includes its background work and any spinning of helper threads.
No profile was taken, so their shares are unknown.

### One run of 10 s, with one client too

The same command with `-rounds 1 -duration 10s`, without `-keep-clusters`, and with the levels `plain=192,1` and `'row locks=64,1'`, on another such machine (136 us per sync).
qgraph's rows were measured within a minute of the load. No request failed, and the invariants of both systems held.

| system | in flight | txn/s | p50 ms | p99 ms | server CPU per commit, us | client CPU, us |
|---|--:|--:|--:|--:|--:|--:|
| qgraph, plain code | 192 | 27,531 | 6.11 | 19.20 | 537 | 194 |
| qgraph, plain code | 1 | 530 | 1.57 | 5.92 | 4,966 | 354 |
| qgraph, `Call` | 192 | 24,278 | 7.04 | 21.76 | 586 | 146 |
| PostgreSQL, row locks | 64 | 13,802 | 3.97 | 8.45 | 746 | 247 |
| PostgreSQL, row locks | 1 | 595 | 1.66 | 2.22 | 2,226 | 392 |
| PostgreSQL, stored procedure | 64 | 16,845 | 3.33 | 6.75 | 589 | 100 |
