# Independent tests of 68fca399, and of the fixes of hangs and memory

All testers were models that had not written the code. They ran separate processes on four to eight cores of a busy machine.

## 68fca399

| part | finds | what held |
|---|---|---|
| A record of the core and all clients | Python [called a resolved outcome unknown](python-called-a-resolved-outcome-unknown.md). | See below. |
| The operator's tools | [Two wrong reports of success](commands-across-an-unplanned-promotion.md), a [stuck standby](merged-writes-stopped-a-standby.md), a [backup that exited](waiting-backup-exited-at-a-restart.md) and a [lost standby](follower-lost-a-replaced-standby.md). | 146 exports under 62 faults, about 40 switches, and seven upgrades from 65449ab. |
| The clients at their limits | Nine hangs and wrong refusals, such as [woken waits](woken-waits-failed-as-overloaded.md) and [quadratic edits](edits-after-a-put-were-quadratic.md). Eight are fixed; the limit of ranges is only documented. | 352 large commits were atomic and applied once through 29 kills and pauses. |

**The record** had 679,350 transactions from Go, TypeScript, Python, HTTP and gRPC, in 54 runs on 68fca399 and on commits up to 2c45911e. About 1,100 faults included old and empty disks, clones, wrong clocks and upgrades.
All were strictly serializable, 14,474 pending attempts each had one outcome, and 105,049 frames and 250,261 consumed changes matched the feed. A split [locked healthy hot objects](pending-batch-locks-other-shards.md) in 464 of 5,401 probes.
Most runs reached only 100 to 400 transactions a second, and no power was really cut. It did not check backups, standbys, speed, or most promises about security and memory.

## The fixes

No tester saw a lost commit or a leak.

| fixes | find | now |
|---|---|---|
| Promotions | An import still reported success after a return to its first site. | [Fixed](commands-across-an-unplanned-promotion.md) |
| Locks | A lost shard slowed hot objects that an index covers, and all transactions of a client whose commits met it. | [Fixed](lost-shard-blocks-hot-objects.md) |
| Index entries | A fixed limit refused objects of 65449ab. | [Undone](write-of-many-entries-never-commits.md) |
| Snapshots | A lower limit failed backups. | [Undone](starting-backup-exceeds-a-small-memory-limit.md) |
| Status | A split was reported after a power cut. | [Fixed](status-misjudged-outages.md) |
| Memory | Slow clients blocked healthy ones, in four ways. | [Fixed](slow-clients-blocked-others.md), except for about 20 slow readers at 256 MiB |
| Memory | Mixed large loads reached 1.3 times 256 MiB, and 1.6 times with scans of 50 MB and aborts. 68fca399 reached 1.7 times without those. | Open. `TestSharesOfLargeLoadsFitInTheMemoryTogether` adds up the shares, and runs no load. |
| Admission | Idle distant servers refused views, and a burst failed after a saturation. | [Fixed](view-outlasts-the-outage-limit.md), except if a round trip rises at a high demand |
| Admission | After a saturation, a stall of 1.7 s and the loss of a shard, 0 to 205 of 1,100 healthy updates were refused, against 0 to 74. | [Fixed](view-outlasts-the-outage-limit.md#a-stall-after-a-saturation) |

No tester tried the second fix of the import, which passes the first one's scripts, or the changes to `status` and stalled disks that followed their test.

Of 20,000 new seeds of the simulator's mixed workload, [one failed](replay-exceeded-the-memory-limit.md#a-failed-seed), because of the simulator.

## The cost of all fixes together

`qgraph bench regional --groups --servers 5`, in alternating runs of 10 s on a 32-core virtual machine that ran nothing else. Its host was noisier in the second series.

| | 68fca399 | 57eaedd8 and 978b0f4e |
|---|---|---|
| plain code, thousands a second | 36.1, 36.8, 34.5 | 34.8, 32.3, 36.9 |
| its p99, ms | 22, 29, 33 | 29, 23, 27 |
| its p99 on hot depots, ms | 55, 46, 52 | 57, 64, 213 |
| `--call`, thousands a second | 33.9, 34.8, 37.9 | 39.6, 34.9, 38.6 |
| its p99, ms | 20, 21, 22 | 23, 19, 24 |
| second series: plain code, thousands a second | 25.7, 34.0, 22.6, 21.9, 25.8, 27.6 | 32.2, 25.4, 22.4, 24.3, 22.0, 24.5 |
| its p99 on hot depots, ms | 96, 215, 111, 262, 140, 82 | 64, 154, 123, 91, 120, 219 |

The median rate of plain code is 4 to 5% lower in both series, which is within their spread. The first series suggested slower hot depots, and the second did not. Nothing ran on separate machines.

## Leads

- HTTP uploads have 10 s from their start to get memory, so a long one cannot wait. Twenty slow gRPC watchers time out healthy watches, also on 68fca399.
- Forty concurrent hot calls with key-prefix queries sometimes collapse. Two continually refused workers cut a hot object's rate by about 80%, also on 68fca399.
- `qgraph demo` took over 50 s to end while all its servers were dead.
- Only its author has read the change to the model of wide attempts in `spec/commit`.
