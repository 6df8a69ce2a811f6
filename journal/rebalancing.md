# Rebalancing without hurting the load

All measurements are single runs of `bench/rebalancing` on a 32-core machine that was busy with other work
(load average 60 to 240). Latencies there are noisy, so the decisions rest on profiles, bytes and counts.

## A target and steps

The controller computes a whole target once per change of the servers, and then commits a few shards of it at
a time. A shard goes to its final replica set in one layout change, so no replica is copied twice.

The first version kept everything in memory. But rebalancing moves the leader of shard 0, and with it the
controller. Its successor would have waited `--replace-after` again for a server that was half replaced, and
would have stopped balancing at the 15% that starts it. The layout now records both facts. Setting the second
flag for every plan was a mistake: a rebuild that changed controllers went on to balance, and copied 1,152
replicas instead of 1,024.

## Checkpoints were the cost

Growing from 10 to 30 servers and draining 20 again overloaded the cluster until a third of the shards had no
leader. Copying was not the cause: the data was 200 MB. In a profile of growing from 10 to 13, a third of each
server's CPU went to Pebble compactions. Each installed or deleted replica asked for a checkpoint of the whole
server, up to ten a second. Each checkpoint's tables span all shards, so each caused a rewrite of the base level.

| change, cumulative | effect |
|---|---|
| none | 10 to 13 servers: 28 s, CPU per commit +33% |
| deletions wait up to 15 s, installs up to 1 s; 32 small shards per step instead of 16, steps every 250 ms | 15 s, CPU per commit +11%; no compaction left in the profile of a source |
| an install saves only its own record, with the log batch from which it continues; its items are ingested as their own tables | rebuilding 2 of 10 servers wrote 4.6 GB to disk instead of 8.4 GB, and took 29 s instead of 43 s. The earlier run also copied 12% more, through the mistake above. |
| Pebble's `IngestSplit` (not kept) | 4.0 GB during the rebuild and 0.7 GB more just after it, with a peak of 2.9 GB on disk instead of 1.9 GB |

That rebuild copies 540 MB, so write amplification is still about 7. The likely cause, not confirmed, is that a
1 MB shard lands inside an 8 MB table, which is then rewritten; larger shards would then do better.

Saving one record brought a new hazard, which the simulator showed at once: a flipped bit in the last synced
batch of the log looks like a torn tail. Its sequence would be reused, and the next replay would skip it for the
installed replica. Recovery now treats a log that ends before any replica's record as corrupt. Removing the
skip itself is *not* caught by the simulator's default seeds.

## Pacing

Fixed limits per server cannot know how busy the cluster is. The controller now sums the servers' commit latency
each second, raises a cluster-wide limit on moves by half, and halves it when the mean is 30% above its baseline.

| 1,000 txn/s | p99 at 10 servers | growing | at 30 | shrinking | seconds to grow, shrink |
|---|--:|--:|--:|--:|--:|
| fixed limits | 238 ms | 778 ms | 245 ms | 1,270 ms | 25, 31 |
| paced | 40 ms | 129 ms | 136 ms | 106 ms | 54, 54 |

The price is time. On a machine whose latency varies by itself the limit stays near its minimum, and one run at
a load average of 170 to 240 took 154 s to grow and had not finished shrinking after 87 s. The minimum is four
times higher while shards lack a replica.

## Slow servers

A server hands over its leadership when its event loop stalls. On one overloaded machine every server would do
that, and the leaders would pile up on the last few. So a server does it only if fewer than F servers with lower
IDs are degraded.

## Growing to 30 servers on an overloaded machine

These are single runs with one process per server on one 32-core machine with one disk, F=2 and 1,024 shards. The
machine was busy with other work (load average 115 to 210), so latency varies severalfold between idle steps, and
these runs say nothing about T10. The load is `reassign` at 500 txn/s, beside 100 txn/s under the history
checker. In both runs the benchmark saw no error, the checker found no violation, and `qgraph verify` no difference.
The checked load, which contends heavily and allows 3 s per transaction, had 103 timeouts in 32,700 in the first run.

Small fleet (227,000 objects), starting with 10 servers:

| step | seconds | p99 ms | replicas copied | minimum | all stores, MB |
|---|--:|--:|--:|--:|--:|
| idle, 10 servers | 15 | 655 | | | |
| grow to 30 | 39 | 959 | 3,770 | 3,413 | 211 |
| idle, 30 servers | 15 | 220 | | | 219 |
| drain 20 | 66 | 436 | 3,893 | 3,413 | 245 |
| idle, 10 servers | 15 | 342 | | | 221 |
| wipe and restart 1 | 8.7 | 213 | 528 | 528 | 224 |
| rolling restart of 10 | 13 | 162 | 0 | 0 | 222 |
| idle, 10 servers | 5 | 99 | | | 222 |

The cause of the 10% and 14% above the minimum was not isolated. A run at 1,000 txn/s and a
load average of 60 to 115 copied 3,421 and 3,481 replicas, with a p99 of 40, 129, 136, 106 and 36 ms in the first five steps.

```sh
go run ./rebalancing -qgraph bin/qgraph -duration 330s -bench-flags "--rate 500" \
  -steps idle:15,grow:20,idle:15,shrink:20,idle:15,wipe:1,restart:10,idle:5
```

## Losing two servers for good

Recorded in 99ea142. 2.27 million objects on 10 servers at 500 txn/s, with `--replace-after 5s`, on a machine that was busy with other work (load average 115 to 210):

| step | seconds | p99 ms | replicas copied | minimum | MB copied | MB written to disk |
|---|--:|--:|--:|--:|--:|--:|
| idle | 15 | 88 | | | | 402 |
| lose 2 for good, until every shard has 5 replicas | 34 | 167 | 1,024 | 1,024 | 543 | 4,995 |
| idle | 15 | 97 | | | | 2,013 |
| kill 2 more, and the next 3 s | 3.8 | 152 | | | | 63 |

After the 5 s delay the rebuild ran at 19 MB/s. The same disk writes 513 MB/s (`dd conv=fdatasync`) and one loopback
connection carries 1,190 MB/s. Shards of 0.5 MB are limited by the number of concurrent moves, which the controller
lowers to protect commits, not by bandwidth; larger shards were not measured.

Disk space follows the data: the stores total 219 MB before and 221 MB after the drain of 20 of 30 servers above.
Deleting 200,000 objects of 1 KB shrank five stores from 1,011 MB to 93 MB within 20 s.

```sh
go run ./rebalancing -qgraph bin/qgraph -duration 100s -bench-flags "--rate 500 --fleet large --shipments 2000000" \
  -steps idle:15,lose:2,idle:15,kill:2,idle:3
```

## A drain that does not finish

One drain had stalled on an overloaded machine. It reproduces with 14 servers, a benchmark at 3,000 txn/s and some busy loops on one
core, draining 6 servers. There were two causes. Servers judged themselves slow, recovered within 3 s of giving up their shards, and took
them back, so shard 0 changed its leader every few seconds, and most terms of the controller ended before they had a plan. And the layout's
transaction often took longer than its timeout of 2 s. The recovery period now doubles after each relapse, and the timeout is 15 s.
The two changes were measured together, in single runs of at most 300 s:

| busy loops | before | after |
|--:|---|---|
| 4 | unfinished; 32,400 handovers by 8 servers; 14 logged failures to store the layout | 174 s; 10,800; 0 |
| 10 | unfinished; 24,900; 13 | 211 s; 10,800; 0 |
| 20 | unfinished; 26,700; 23 | unfinished; 9,100; 0 |

The plan is still discarded whenever a server misses a poll, and the progress then shows 0 replicas left.

The same experiment made five servers panic while they encoded a status, which grew meanwhile. The likely cause is that it pointed into
the reused memory of votes. It is now a copy, and the panic did not recur in eight runs.
