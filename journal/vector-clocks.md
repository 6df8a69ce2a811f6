# Pruning vector clocks

A commit's clock names its own votes and inherits the clocks of what it read. Through the depots every transaction soon
depends on every shard, so clocks grow until they name all of them. Two rules bound them: an inherited entry is dropped once it is
at or below its shard's resolved watermark, and at most the 16 newest entries are stored. Safety uses only a transaction's own entries.

The variants were built with `go build -overlay` on commit de1807f.

## Size over time

`qgraph bench reassign --rate 1000 --duration 20s --warm-up 0s`, 5 servers, 1,024 shards, one run each. The machine was
busy (load average about 150), which keeps votes undecided for longer and so makes pruned clocks larger.

| largest clock in second | 1 | 2 | 5 | 10 | 15 | 20 | bytes sent by servers per commit |
|---|--:|--:|--:|--:|--:|--:|--:|
| unpruned | 46 | 81 | 223 | 822 | 1,024 | 1,024 | 26,800 |
| watermarks only | 11 | 15 | 10 | 16 | 19 | 12 | 11,000 |
| watermarks and 16 entries | 13 | 14 | 16 | 10 | 16 | 12 | 11,100 |

Unpruned clocks reach every shard after 15,000 commits. That run did not keep up with its load (796 misses), so its bytes include
retries. Watermarks do nearly all the work: without the limit the largest clock had 29 entries. The limit is for wide
transactions, and for a watermark that a pending attempt has frozen.

## Doomed commits that clocks prevent

A client rereads a cached copy if another read's clock shows that its shard has advanced. Simulator, 256 shards, 0.25 ms per hop,
8 simulated seconds, one seed. Each cell is the number of `Prepare`s refused as stale, with attempts per commit in brackets.

| | 5 clients, 10,000 txn/s, 25,000 trucks | 20 clients, 2,000 txn/s, 2,500 trucks |
|---|--:|--:|
| no invalidations, clocks ignored | 95,163 (1.90) | 13,059 (1.67) |
| no invalidations, pruned clocks | 89,045 (1.85) | 11,392 (1.60) |
| no invalidations, unpruned clocks | 37,280 (1.42) | 3,302 (1.20) |
| invalidations, clocks ignored | 594 (1.014) | 156 (1.023) |
| **invalidations, pruned clocks** | 613 (1.014) | 144 (1.023) |
| invalidations, unpruned clocks | 658 (1.016) | 132 (1.020) |

Without invalidations, unpruned clocks prevent 61% to 75% of the doomed commits, and pruned ones only 6% to 13%. Pruning drops
exactly the old entries that would expose an old copy. An unpruned clock works because it names every shard, so it makes the client reread
nearly everything, much as if it had no cache.

With invalidations no variant differs from the others by more than noise ([client-clocks.md](client-clocks.md) found the same).
So pruning costs nothing as long as invalidations arrive, and it saves more than half of the bytes. The expectation that clocks
would save a useful share of commits was wrong for this workload.
