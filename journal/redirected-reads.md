# Reads that follow a redirect

## Problem

`TestViewsBesideWriters/query_page` failed: the writers' p99 beside views was 1.52 times their p99 alone, against a limit of 1.5. Its views make
placement move about 160 objects, so many reads follow a redirect. The first guess was a noisy test, or one of the latest changes to replication and watches.

## Causes

- An executor has one table of [intents](update-intents.md) for all its shards, and recorded one for a read that it only redirected. If it also led the object's
  shard, the read waited there until its own intent expired. A redirect now neither records an intent nor waits for one. Commit 0fde991 had this bug too.
- A move released its shared locks on the first and the last shard of a redirect chain, but not on the directory shard between them. It now releases them on all.

Simulator, seeds 1 to 24 (1 to 16 in the last row). Percentiles are in ms over all seeds, and counts are per seed.

| | mean ratio | seeds that fail | writers' p99 alone | beside views | intent waits | expired locks |
|---|--:|--:|--:|--:|--:|--:|
| 0fde991 | 1.22 | 2 | 11.5 | 14.4 | 103 | 1 |
| 921a8f98 | 1.30 | 5 | 11.3 | 15.1 | 132 | 5 |
| no intent for a redirect | 1.00 | 0 | 11.0 | 11.0 | 69 | 4 |
| ... and all locks released | 0.99 | 0 | 10.9 | 10.8 | 67 | 0 |

A bisection with eight seeds per commit was too noisy to name the commit that raised the ratio. A trace of the slow writes showed the cause: each read of one key waited
for an intent that was one round trip old.
