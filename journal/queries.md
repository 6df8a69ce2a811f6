# Queries

## Problem

"Unassigned, due in two hours, soonest first" took 16 scans and a merge in the application, and a view of them ran twice beside writers
(`index_pages` in `TestViewsBesideWriters`). Nothing listed keys without a tag.

## Design

One evaluator at the front end (`protocol/query`) serves indexes, tags and other prefixes, which differ only in their partitions. Leaders gained only
reverse scans, counts and directory listings. Phantom protection, waits and advisory locks are those of scanned ranges.

Simulator, five servers, 1 ms round trip, 500 writes a second, one seed; times in ms. The scenarios differ, so this is only the order of the gain.

| view | idle | p50 beside writers | runs | writers' p99 alone, beside |
|---|--:|--:|--:|--:|
| 16 scans and a `GetMany` | 57 | 69 | 2.0 | 7.3, 7.5 |
| One query of 80 | 10.5 | 17.6 | 1.0 | 11.6, 11.2 |
| That query and two counts | 23 | 37 | 2.0 | 9.3, 10.1 |

| question | choice | rejected, by reasoning |
|---|---|---|
| Who merges | The front end | Each client: three implementations, and 16 requests. |
| A stale view | The refresh passes changed entries to the evaluator, and the client gets the new result. | Repeating the query until it validates never ends at a few changes per round trip. |
| A stale count | Only the page of 4,096 with the change is counted again. | Deltas at the leader need the previous state of every blind write. Keys at the front end take memory in proportion to the count. |
| Own writes | The request carries them. The server hides those objects' stored entries, and adds their new ones, so it needs no old value. | Deriving entries in each client. |
| The last page | A full page always has a cursor. | Looking one entry ahead would put that entry into the read set, so a queue's consumer would conflict with the next one. |
| One bound | It selects only its own JSON type. | "Due before 14:00" would otherwise return every shipment without a time. |
| Rights | The whole prefix of the index | Filtering by key makes counts and page boundaries reveal the other objects. |
| `Scan` | It stays, with the pages that a lock's grant brings, and it works at cluster version 1. | |

Each partition is asked for its expected share plus three standard deviations: 10 of a page of 50 over 16 partitions. One round almost always suffices.

## Measurements

`qgraph bench queries`, five servers on an idle 32-core machine, at bc3157e. Times are in ms. A p99 is that of 240 pages, seconds after the load.

| shipments | writes go to | page p50 | page p99 | writers' p99 alone | beside |
|---|---|---|---|---|---|
| 2 million | the list | 3.8, 4.6, 5.0 | 8.5, 9.5, 10.9 | 5.4, 5.0, 5.8 | 4.5, 6.1, 6.6 |
| | its first page | 4.6, 4.6, 4.5 | 16.5, 12.2, 10.8 | 5.5, 6.1, 5.9 | 5.6, 4.1, 5.4 |
| 20 million | the list | 4.7 | 11.7 | 8.4 | 8.1 |
| | its first page | 5.0 | 13.2 | 7.0 | 4.6 |

Three earlier runs of 8 s on a host with CPU steal had a p50 of 4.6 to 4.8 and a p99 of 9.2 to 16.4, and the writers' p99 rose by at most 37%.
An idle page takes four sequential exchanges between servers: scans, objects, validation and ballot confirmation. The profile is mostly system calls and wake-ups, and Pebble's seeks are a fifth.
A key prefix opens an iterator on each of 1,024 shards, so its page takes 17 ms whatever its limit.

## What went wrong

- The first reverse page stopped at an uncommitted key before its start, and lost later ones. The simulator found that in 18 seeds; the unit test had filtered such keys out.
- Each of the seven planted bugs for queries is caught within 20 seeds.
