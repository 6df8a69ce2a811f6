# Catching up comes before bulk writes

**Problem.** Two of five servers paused for 8 s during an import. Their leaders dropped the missed log entries, so most replicas needed checkpoints. The import
went on at full speed, because background work is limited only by the foreground's latency, and there was no foreground. The cluster survived no further
failure for a minute or more, while both servers' `/healthz` and `qgraph_ready` said that all was well: a paused server stays a voter, and the checks asked only for that.

**Options.**

| option | verdict |
|---|---|
| A higher share for the repair's flow in the fair queue | Useless: without foreground work the queue has no limit, so shares decide nothing. |
| Keep more log for a paused follower | Only moves the threshold, and takes the memory from the cache. |
| Stop bulk writes until the server is current | One slow disk would then stop every import and large transaction for good. |
| Slow all background work of the cluster | It would also slow backups, and the commits on shards that have all their replicas. |
| **Give the background commits on that server's shards the minimum rate** | Chosen. It is flow control by the slowest live replica, with a floor. |

The lagging server says so in every batch. It knows exactly: its log ends before the first entry that its leader still has, or it receives a checkpoint for a
voter, or it has returned and is not current. The signal expires after 500 ms, so a dead server slows nothing. The first two conditions also fail `/healthz`.
They do not make the server give up leadership, which would move load in the moment of an overload.

**Measured.** Five servers and the importer on five shared cores of a busy machine, paused 90 s into the import, at about 3 million objects. Single runs.

| version | replicas that still lagged, by seconds after the pause | objects imported meanwhile |
|---|---|--:|
| b69ded6 | 315 at 7, 222 at 14, 130 at 22, 55 at 30 | 457,000 |
| paced | 234 at 6, 65 at 14, none at 20 | 57,000 |
| paced | 829 at 6, 468 at 20, 56 at 33 | 84,000 |
| paced | 852 at 6, 403 at 20, none at 33 | 120,000 |

So shards recovered at 11 a second before, and at 17 to 32 now. How many fall off the log varies by run. With the pause after 40 s, b69ded6 also recovered within 15 s on this machine.

On seven quiet cores, with the pause after 40 s and 3.1 million objects, all shards were healthy again after 20, 26 and 27 s in three runs, and `/healthz` failed until the copies had ended.
An independent test found imports up to 4.5 times slower under repeated faults, and none that starved.

What remains is the speed of a transfer: about 30 MB/s per receiver, with all five cores busy. Pebble's compactions took 38% of a receiver's CPU and 49% of a sender's.

**Wrong guess.** That the simulator would show the starvation with a cost per byte sent or received. It caught up equally fast with and without pacing, since it has no compactions.
Its test therefore checks the rates: about 100 batches a second during the catch-up, against 1,150 to 1,200 without the pacing.
