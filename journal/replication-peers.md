# How many replication peers a server has

## Problem

With 1,024 shards on 120 servers, a server holds 43 replicas. Placed at random, they make it share a shard
with nearly every other server. That is good for rebuilding, and bad for batching and for the chance that
three failures hit one replica set.

## Options

`NewLayout` deals the shards to `setsPerServer` distinct replica sets per server. Each row is a build with
another value of that constant: 120 servers, 1,024 shards, F=2.

| sets | peers | triples that stop a shard | shards stopped then | sources of a rebuild | replicas from the busiest | batches per commit |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 4 | 0.085% | 42.7 | 4.0 | 11.5 | 31.4 |
| 2 | 8 | 0.17% | 21.3 | 8.0 | 6.2 | |
| **3** | **12** | **0.26%** | **14.2** | **12.0** | **4.1** | **40.6** |
| 5 | 18-20 | 0.43% | 8.5 | 19.9 | 3.3 | |
| 10 | 35-40 | 0.85% | 4.3 | 35.3 | 2.5 | |
| 12 | up to 48 | | | | | 47.7 |
| 43 (random) | 119 | 3.5% | 1.1 | 38.4 | 2.5 | 50.9 |

- The triples are counted exactly, out of all 280,840. The expected number of stopped shards is the same
  in every row; few peers make the event rarer and larger.
- A shard's leader is the source of its rebuild, so the busiest source bounds the rebuild time. For shards
  of 100 MB at the 64 MiB/s limit that is 17 s, 6 s and 4 s with 4, 12 and 119 peers (computed).
- Batches are from the simulator: 40,000 reassignments/s, 200 clients, a flush about 1 ms after the first
  input, 10,000 commits, one seed. Every row has 59 messages per commit. Reads, prepares and decisions go
  to any leader whatever the placement, which is why the gain is only 20%.

On real processes the comparison failed. With 40 servers at 1,500 txn/s on a machine with a load average of
130 to 180, 1, 3 and 12 sets gave 50, 55 and 40 batches per commit, and rebuilt one server's 128 replicas in
7, 6 and 12 s (one run each). A starved server batches more, so this measured the other work on the machine.

## Choice

Three sets. Against random placement, a triple failure is 13 times less likely to stop a shard and a commit
needs 20% fewer batches, for a rebuild bound 1.6 times as long. One set would put all of a dead server's
leadership on four others, and triple the rebuild bound.

New clusters now start from a ring instead, for the reasons in [frames per commit](frames-per-commit.md).

## Keeping the bound

Each move that splits a replica set adds peers. The planner rates a transfer by the load that it evens out,
divided by a cost that rises with the sixth power of each affected server's peer count.

| planner | most peers after 40 alternating joins and drains at 120 servers | after growing from 10 to 120 one at a time |
|---|--:|--:|
| peer cost only | 23-25 | 31-34 |
| and a pass that ends the weakest relations of servers above 20 | 20 | 20 |

The pass costs moves. Late in the one-at-a-time growth, a join copies 64 to 86 replicas where 42 to 60 would
do, and loads end up to 13% from the mean. Adding 24 servers to 120 copies 11% more than the minimum, and
adding 20 to 10 copies the minimum.

Wrong guesses:

- Giving each shard's leadership to its least loaded member looked even, but made each server lead in mostly
  one of its sets. The busiest source of a rebuild then had 9.4 replicas instead of 4.1. Members now take turns.
- Letting a server only give or only take within a plan cut the 11% to 2%, but left servers 30% under or 17%
  over their share. The planner now repeats that pass with the roles recomputed, and pays the 11%.
