# A client's location hints

## Problem

A settled reassignment should be one read and one commit, each straight to the leader. It took 3.0 to 4.1 requests and up to 1.2 redirects,
even on five servers. Reading the code gave three causes:

- A location lived in the cache's tombstone of its key, and tombstones are purged whenever the table would grow. A busy client therefore forgot nearly all.
- The keys of one read did not share their hints. A known depot did not help its two trucks.
- A new connection had a new cache, so a failover also lost all hints.

## Options

One client of 64 on the large fleet (20,000 depots of 12 trucks), against a scripted runtime: 625 transactions a second, one in ten with a truck of
another depot, and the truck transfers of all 64 clients. A hint is right (one round trip), missing (two, through the directory) or wrong (three).
Each cell is the percentage of first reads whose worst key takes one, two and three round trips, over the preceding 10 s. Servers' own hints are left out.

| | after 30 s | 60 s | 120 s | 600 s |
|---|---|---|---|---|
| hints in tombstones (63d8d07) | 1, 99, 0 | 1, 99, 0 | 1, 99, 0 | 1, 99, 0 |
| a table of their own, and keys follow a hinted key of the same read | 49, 46, 4.9 | 76, 17, 6.7 | 91, 2.6, 6.3 | 94, 0, 5.6 |
| ... and a new key's references get its shard (d87aacb) | 51, 44, 4.5 | 80, 16, 3.8 | 95, 2.4, 2.8 | 94, 0, 6.0 |
| **... again whenever those references change** | 51, 44, 4.5 | 80, 16, 3.6 | 96, 2.4, 1.6 | 99, 0, 1.0 |

I expected the unknown truck of a transfer to set the p99. In the steady state it is the stale hints: only one transaction in 1,000 moves a truck,
but each of 64 clients then pays for it once, which is 6% of all transactions. A hint now has one byte of a hash of the object's references, so a
client corrects a truck's hint when it next reads the new depot.

A hint is 4 bytes under a 4-byte key hash. Keys that the guess finds, such as shipments, get none, so the table grows with a program's starting
points (270,000 in the full fleet) and not with its 400 million objects. A key that the guess misses gets one even if it has no group, so a
tariff that is read after a depot is no longer redirected every time.

Not built:

- **The directory passes a read on, and the target answers the first server.** It saves half a round trip of a wrong hint, which is 1% of reads,
  and the first server could no longer tell whose silence it waits for.
- **One table for all clients of a process.** It would warm a benchmark's 64 clients faster, and no real application.

## A client without hints

A run of 30 s on the large fleet reads mostly depots that its client has never seen. Such a read went to its first key's directory, and from there to the group's leader. A transfer's second truck took two more round trips.

| change | gain |
|---|---|
| A server asks its own replica of a key's directory, even as a follower. A join takes its anchor's group from a local replica, and a commit goes to the leader of its largest part. | Redirects per commit fell from 0.12 to 0.01 on five servers. The rate's change was within the noise. |
| An import anchors a component at its only source, and a client learns which key of a first read is the anchor. | Small fleet, new clients, one run: 0.0002 redirects per commit, and 2.14 requests per call instead of 2.7. |

The import had chosen the object with the most links, which was a truck. So every depot left its directory, and a call on it was redirected once per client.
Local replicas help in proportion to the share of the shards that a server has. The anchor helps at any size, but only for groups that an import has found or that are named after a member's key.

## What remains

Where no key of a read is the anchor, a client learns each depot by one slow read, so a restarted one needs two minutes at this rate. A benchmark must warm its clients for as long.
