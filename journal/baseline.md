# The baseline, v0.1.0

Commit `5fed08bc115d` (tag `v0.1.0`) is the first version that did the main job from the Go client to the disk,
before any tuning. On it, these tests in `test/e2e` passed: two servers killed under load and then all restarted, 50
kinds of stale read, and the locality of a commit on 30 servers. It already had first versions of watches,
reservations and rebalancing, which were built alongside.

`qgraph bench reassign --warm-up 3s --duration 3s`, three runs each, on an idle virtual machine with 32 AMD EPYC cores and
0.21 ms per sync. Latencies are in ms, and the invariants held.

| | 5 servers | 15 servers | 120 servers |
|---|--:|--:|--:|
| flags | `--pin-servers 0-15 --server-cpus 4 --concurrency 512` | `--servers 15 --rate 5000` | `--servers 120 --fleet large --shipments 500000 --latency 0.5ms --concurrency 600` |
| txn/s | 14,419, 14,477, 14,363 | 5,026, 4,921, 5,037 | 3,417, 3,219, 3,371 |
| p50 | 11.1, 11.6, 11.6 | 7.8, 8.4, 7.6 | 138, 146, 132 |
| p99 | 905, 741, 713 | 29.1, 25.1, 24.8 | 1,147, 1,180, 1,827 |
| p99.9 | 2,163, 2,359, 2,294 | 45.1, 37.4, 34.6 | 2,949, 3,031, 3,129 |
| worst one-second p99 | 2,064, 1,425, 1,409 | 35.8, 28.9, 28.5 | 2,589, 2,589, 2,621 |
| hot p99 | 2,179, 2,359, 2,294 | 31.7, 26.4, 23.6 | 3,047, 3,129, 3,178 |
| longest stall | 3.6, 6.2, 2.8 | 4.3, 7.1, 4.8 | 33, 34, 21 |
| attempts per commit | 1.05 | 1.02 | 1.01 |
| cache hits | 7% | 5% | 2% |
| server CPU per commit, us | 787, 784, 785 | 4,095, 4,132, 4,131 | 7,983, 8,231, 8,164 |
| client CPU per commit, us | 158, 151, 162 | 544, 552, 547 | 183, 199, 186 |
| messages, frames and syncs per commit | 65, 7.5, 0.58 | 89, 59, 3.2 | 103, 91, 6.6 |
| largest vector clock | 16 | 16 | 16 |

The tag was set when its tests had passed; the figures were taken later, in turn with the tuned version.
