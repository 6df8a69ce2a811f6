# How many shards a new cluster gets

**Problem.** The shard count is fixed, and 1,024 shards seemed too few for 1,000 servers. The options were a larger default, and doubling the count online.

## A larger default

Local servers with two threads each, on eight cores of a busy machine; one run per cell. The load is `qgraph bench regional --groups --hot-uniform`, at 10,000 txn/s, and at 3,000 for the failover.
The last two rows are from the simulator at the peak's rate (`-size-servers 120 -size-rate 333`).

| | 1,024 | 4,096 | 16,384 |
|---|--:|--:|--:|
| 1 server: start, s | 0.2 | 0.3 | 0.6 |
| idle CPU of the controller's server, % of a core | 6 | 10 | 34 |
| resident memory, MiB | 100 | 184 | 541 |
| `qgraph scan` of three untagged keys, ms | 44 | 88 | 611 |
| 5 servers: start, s | 0.6 | 0.6 | 2.4 to 31 |
| resident memory, MiB | 139 | 273 | 970 |
| messages per commit | 11.3 | 14.5 | 18.7 |
| server CPU per commit, us | 290 | 310 | 342 |
| p99, ms | 29 | 48 | 81 |
| stall after two servers are killed, ms | 29 | 115 | 408 |
| 120 servers: messages per commit | 8.0 | 11.2 | 16.5 |
| bytes per commit | 1,128 | 1,206 | 1,374 |
| 1,000 servers: the most shards that one leads, over the mean | 1.95 | 1.22 | 1.04 |
| the most replicas, over the mean | 1.17 | 1.03 | 1.03 |

Five servers with 16,384 shards first took 97 s to start: their elections delayed each other beyond their timeouts. A limit of 128 campaigns per tick shortened that, but did not end it.
One later run on four busy cores took 58 s and 27,311 elections, against 1 s with 1,024 shards. `TestStartOfManyShardsNeedsAboutOneElectionEach` is expected to fail.

The idle CPU and the memory could be lowered: most of the former is the ticks of leaders without work. The rest could not. A shard with few commits replicates each decision and each low watermark in messages of its own,
a failover is one election per shard, and an untagged scan asks every shard. Every small cluster would pay for that, on the latency of its failovers most of all.

## The decision

The default stays 1,024, because the premise was wrong. 1,024 shards do use 1,000 servers: each has five or six replicas and leads one shard, except for 24 that lead two. At ten times the peak a shard has 390 commits a second,
about what one of 120 servers leads at the peak. The simulator grows such a cluster from 5 servers to 1,000 under load ([figures](earlier-figures.md#size-of-the-cluster)), and existing clusters need no step.

The price is the uneven leadership: those 24 servers saturate first, and the successor of a failed leader doubles its load. A cluster that is planned for over 500 servers should be created with 4,096 shards.
Beyond 1,024 servers the default gains no further leader, and only a restore changes it. No run on real machines has tested any of this.

## Doubling online

This is a design. No server has any of it.

A key's shard is its hash modulo S, so shard s divides into s and s+S on the same replicas. The layout gets the new count once every shard has split.

1. Every use of the shard functions takes a map with a depth per shard. A leader checks that it owns the key at each read, validation and vote, and otherwise redirects.
2. A forwarding record stores the group's hash instead of a shard. Old records are rewritten first.
3. Each replica copies the child's items from a pin (H8), and applies the later changes. Where a body and its directory separate, it adds a forwarding record (P1).
4. The leader pauses votes until all are decided and its configuration is final, and then logs `Split`. A timeout or a failover ends the pause. So no vote migrates.
5. Applying `Split` creates the child with the parent's configuration, log index, low watermark, times and catalog. The child elects a leader, which invalidates the reads of absences and ranges (S7).
6. The parent keeps its outcome records and earlier changes.
7. Each reply to a scan, barrier, feed read or publication of the catalog has its shard's depth, and the requester continues until the replies cover all hashes.

`go run ./journal/shard-doubling` explores 32,775 states of one shard, with two writers, a reader, a scanner and two failovers, and finds no violation. Without the check at a vote or the wait in step 4, it loses a commit.
Without the check at a validation or the election, it validates a stale absence, and without step 7 a scan omits a commit. It abstracts steps 2, 3 and 6, and replication, so it shows these rules to be necessary, not sufficient.

**Not modelled, and unsolved.** A server that has rejoined the parent needs a chosen position of the child (S13). Released clients, which compute shards themselves, must be refused or translated. Cursors, pins,
watches and the partitions of indexes and consumers all name shards. That is a change to most of the system, for a gain that begins at about 500 servers.
