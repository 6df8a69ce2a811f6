# Figures of the rewritten commit path

**T1, T2 and T3 are missed on the large fleet.** This is **one run** of commit 921a8f98, with 10 s per row. The method asks for three runs of 30 s, for which there was no time.

## Method

```sh
DRIVER_CPUS=16-27 bench/compare.sh -workload regional -fleet large -rounds 1 -duration 10s -qgraph-threads 4 \
  -settle-timeout 3s -initial-warm-up 5s -systems qgraph,postgresql \
  -levels plain=192,1 -levels Call=192 -levels 'row locks=64,1' -levels procedure=64
```

An otherwise idle virtual machine with 32 AMD EPYC cores: five members on 16, the driver on 12, 136 us per sync and 19 us per loopback round trip.
Its cores waited 27 s for the host, and used 2,038 s. qgraph ran first, then PostgreSQL 18.6. Hot depots were equally hot.
The load placed the objects. After 2 s, commits had 1.19 shards, and the driver did not yet report placement as settled. No request failed, and the invariants of both systems held.

## The run

| system | in flight | txn/s | p50 ms | p99 ms | server CPU per commit, us | client CPU, us |
|---|--:|--:|--:|--:|--:|--:|
| qgraph, plain code | 192 | 27,531 | 6.11 | 19.20 | 537 | 194 |
| qgraph, plain code | 1 | 530 | 1.57 | 5.92 | 4,966 | 354 |
| qgraph, `Call` | 192 | 24,278 | 7.04 | 21.76 | 586 | 146 |
| PostgreSQL, row locks | 64 | 13,802 | 3.97 | 8.45 | 746 | 247 |
| PostgreSQL, row locks | 1 | 595 | 1.66 | 2.22 | 2,226 | 392 |
| PostgreSQL, stored procedure | 64 | 16,845 | 3.33 | 6.75 | 589 | 100 |

## Targets

| | target | result |
|---|---|---|
| T1 | 5 times row locks, at no higher p99 | missed: 2.0 times, at 2.3 times the p99 |
| | 100 us of server CPU and 50 us of client CPU | missed: 5.4 and 3.9 times as much |
| T2 | 3 times the stored procedure, at no higher p99 | missed: 1.4 times, at 3.2 times the p99 |
| T3 | one client's p50 and p99 below PostgreSQL's | missed: the p50 is 5% lower, which one run cannot establish, and the p99 is 2.7 times as high |

qgraph's rows were measured within a minute of the load. Its CPU includes all background work of that time, and any spinning of helper threads. No profile was taken, so their shares are unknown.

## Not measured

The comparison with b69ded6, other numbers in flight, the throughput at PostgreSQL's p99, `--server-cpus 2`, JSON values, TLS, four clients, allocations, T4 and T14.
