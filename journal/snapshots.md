# Snapshots for backup and export

[Commit times](commit-times.md) have since replaced the markers, which did not respect real time.

## Problem

A backup reads 1024 independent logs under full load. It must hold back no write, include every commit
acknowledged before it began, and be a prefix of a serial order.

## Options

Only the last was built; the others were rejected on paper.

| option | why not |
|---|---|
| Marker entries, with a snapshot number in every vote and `Decide` | The starting design. It adds a field to three messages and to recovery, a log entry kind and replicated state. It is also not closed under dependent votes: one is appended before its dependency's `Decide`, so it can precede the marker while its dependency is past another shard's. |
| Cut at a commit time, as watches do | A commit that recovery decides has only bounds on its time, so any recovery near the cut restarts the backup. Recoveries are most common at the highest load. |
| One read-only transaction | It is limited to 100,000 objects, and its holds refuse writers. |
| Pin, mark, and let the client select among the commits in between | Chosen. |

A commit entry already has the index of each of its transaction's votes (the own clock, kept for S5). So
the chosen logs alone tell whether a set of indexes is a consistent cut, and how to lower it to one. The
commit path gains one length check, and it does not matter who decided a commit or what a leader showed early.

Two rounds are needed. With pins alone, a transaction that one pinned state contains may be missing from
another shard, and a pinned state cannot be rolled back. Markers taken after the last pin bound a window
in which a consistent cut must lie: the instant between the two rounds is one.

## Model

`go test ./spec/snapshot -large -v`. A scenario gives each transaction's access to each shard.

| scenario | states |
|---|---|
| `rw, w-, -w` | 101,926 |
| `ww, w-, -w` | 367,155 |
| `aa, a-, -a` | 3,429,188 |
| `rw, wr, w-` | 3,893,483 |
| `ww, rw, w-` | 6,636,405 |
| `-ww, ww-, w--` | 15,815,325 |
| `ww, ww, w-` | 15,897,176 |

No state violates a property, and each of eight mutations does. `aa, aa, -a` did not finish in 400 s and
was dropped. Stopping the exclusion after one pass is wrong only with three shards.

The simulator takes snapshots in half of its runs, and checks each as a read-only transaction against the
history. Four planted bugs are caught:

| bug | first failing seed |
|---|---|
| ignore other shards' markers | 2 |
| do not wait for undecided votes | 25 |
| keep a vote that follows an excluded commit entry | 109 |
| keep a vote that depends on an excluded vote | 1985 |

## Details

- A commit entry stores the resulting counter values, which may count an excluded add that was decided
  earlier. The snapshot sums the included deltas instead.
- A pin has a random ID. Otherwise a delayed duplicate of the pin request could, after an expiry, pin a
  later state under the same name.
- At first the server with the pin also had to set the marker, and so still had to lead. On an overloaded
  machine one export failed after 14 s, the time of five attempts. Its message was not kept, but any handover
  among 1024 shards between the rounds ended an attempt. A marker is only a log index, so now any current
  leader names it, and the pin's server waits until it has applied that far.
- A snapshot is not closed under real time. Of two independent transactions during the backup, it may have
  the later one only. The starting design has the same property, and avoiding it takes a cut at one instant.
- A pin lives in one process, so losing that process restarts the backup. Pins on several replicas would avoid
  that, at several times the retained disk space. It would matter for a backup that outlasts the time
  between server failures.

## Import speed

2,000,000 rows of 175 bytes, on a machine with a load of four to seven per core. The importing process is
the limit, not the servers.

| version | CPU time of the importer |
|---|---|
| `encoding/json` into a map of raw members, and again for the references | 42 s |
| gjson, and one encoded buffer per queued object | 18 s |

The two changes were not measured apart. CSV, which has no JSON to parse, took 20 s before them.

## Timings on an overloaded machine

On dedicated cores the commands are several times faster ([performance](earlier-figures.md#import-and-backup)).

Seconds per command on 5 local servers with F=2 and 1024 shards: the median of three runs, with the worst in brackets.
An object has a 96-byte value and one reference. The 32-core machine was shared, with a load average of 205 to 255, so
the times are pessimistic. CPU time and memory are the command's own, for the large input.

| command | 100 objects | 2,000,000 objects | objects/s | CPU seconds | peak memory |
|---|--:|--:|--:|--:|--:|
| `import`, JSON Lines (351 MB) | 0.06 (0.10) | 21 (24) | 94,000 | 19 | 170 MB |
| `import`, CSV (241 MB) | | 19 (20) | 104,000 | 16 | 160 MB |
| `export` (351 MB; two large runs) | 0.5 (1.1) | 8.0 and 19 | 110,000 to 250,000 | 9 | 130 MB |
| `backup` (142 MB) | 0.5 (1.5) | 11 (15) | 175,000 | 7 | 110 MB |
| `restore` | 0.4 (0.6) | 24 (27) | 83,000 | 11 | 135 MB |

Recorded in 2301ccb: during `bench reassign` in a closed loop (3,900 commits a second on an overloaded machine), a backup of its 227,000 objects took
5.7 s, and the slowest second had 2,950 commits. Restored into 7 servers and 100 shards, the backup passed
`bench reassign --steps check`.
