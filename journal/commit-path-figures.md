# Figures of the rewritten commit path

**Commit 921a8f98 misses T1, T2 and T3 on the large fleet.**

| | target | result |
|---|---|---|
| T1 | 5 times row locks, at no higher p99 | missed: 2.5 times, at 1.6 times the p99 |
| | 100 us of server CPU and 50 us of client CPU per commit | missed: 425 and 164 us |
| T2 | 3 times the stored procedure, at no higher p99 | missed: 1.3 times, at 3.3 times the p99 |
| T3 | one client's p50 and p99 below PostgreSQL's | missed in one run of 10 s: the p50 is 5% lower, which one run cannot establish, and the p99 is 2.7 times as high |

**Not measured:** T4, T14, T1's allocations, the comparison with b69ded6, other numbers in flight (so neither the highest throughput nor that at PostgreSQL's p99),
`--server-cpus 2`, JSON values, TLS and four clients. These runs say nothing about T5 to T17.

## Method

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

## Three alternating rounds of 30 s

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

## One run of 10 s, with one client too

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
