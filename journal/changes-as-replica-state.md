# Changes travel with the replica, and expire at one time

## Problem

Four bugs made a reader's cursor expire within the retention:

1. A rebuilt server wrote its copies into segments that spanned 43 minutes. At the size limit it dropped one, and with it a cursor that was 12 MiB behind, of 64.
2. Index entries were logged although no reader gets them, so an index build filled the log.
3. A replica that had missed over 32 leaders discarded entries that were one of two copies of a change ([before](change-lost-with-one-damaged-copy.md)).
4. Servers that were cut off from shard 0 applied a size limit that had been raised ([before](stale-layout-expired-changes.md)).

They have two causes. A replica voted before it had its changes, so the quorum argument did not cover them. And a server expired whatever it deleted, under whatever limit it knew.

## How a replica gets its changes

| option | result |
|---|---|
| Vote first, copy later, with a longer history of ballots | Rejected. It only moves the limit of 32. |
| Store changes among the shard's items | Rejected, not built. Transfers and repairs would need no code, but a replica that missed a minute would receive days of changes, and compactions would rewrite the log. |
| The sender pushes the missing changes in the transfer | Rejected, not built. A server of b69ded6 would neither send nor store them, and its gaps and damaged segments would need a second mechanism. |
| The receiver pulls what it lacks, and installs only then | **Chosen.** It uses the request that b69ded6 serves, so one copier handles transfers, damage, old gaps and a mixed cluster. |

The sender first names the end of its changes, and captures its checkpoint only when the receiver has them. Otherwise it would hold its log and a snapshot for the whole copy. Copies outlast an
abandoned transfer. The shortest gaps go first, so a rebuild does not delay a replica that a failover needs.

The history of ballots and the readiness check are gone. The copier is what remains of the separate repair: I had expected to delete it, but a gap of b69ded6 may be fillable only from a former replica.
`can-stop`, `forget` and drains still look at gaps, which now mean damage.

### The cost

Three servers on three shared cores of a busy machine, 64 shards, 8 MiB of objects, a log of 1 GiB, no other load. Seconds, alternately, three runs each:

| | b69ded6 | now |
|---|---|---|
| An emptied server votes in all shards | 3.5, 3.5, 3.5 | 4.9, 5.1, 4.4 |
| It has all changes | 5.6, 5.0, 5.3 | 4.9, 5.1, 4.4 |
| A server that missed 64 MiB is ready (both copy 63 MiB) | 1.5, 1.3, 1.5 | 1.7, 1.7, 1.2 |
| First commit on all shards after a power cut that also emptied one disk | 3.0, 3.2, 3.7 | 5.0, 5.5, 5.0 |

So a vote now waits for the copy, at about 210 MiB/s here. By extrapolation that is 80 s for the default 16 GiB, and more under load, because copies are background work. It is an outage only where a quorum
needs an emptied server, as in the last row (`TestShardCommitsBeforeAnEmptiedServerHasCopiedItsChanges`, expected to fail). Otherwise the shard tolerates one failure fewer for that long, which was already true of its changes. Uploading old changes to the archive would shorten it, and nothing here prevents that.

## How changes expire

| option | result |
|---|---|
| A log entry per shard | Rejected, not built. A segment has all of a server's shards, and a cursor needs all shards, so the entries would all carry one time. Deletion would wait for each of them, and one shard without a leader would fill every disk. |
| A transaction that writes the expiry time | Rejected. The time still has to reach every server, and a restore must not bring it back. |
| One expiry time for the cluster, raised after a transaction has read the retention, and spread by pings | **Chosen.** It never falls, so an outdated value only retains more. |

The size rule is now a lower bound: a time expires only if the segments entirely after it reach the limit. A wide segment therefore costs space, not cursors. The logs above had 1,037 to 1,055 MiB
under a limit of 1,024, against 1,011 to 1,022 before. Copies are sorted into 16 segments per write, which bounds that excess.

A server cannot tell an outage of the metadata's shard from a partition in which the limit is raised, so it must choose between space and changes. It keeps the changes
[until its disk is nearly full](change-logs-filled-healthy-disks.md). The same applies before the cluster has version 3.

## What else was wrong

- **A leader with outdated metadata** accepted a commit without an origin, which expires every cursor. The layout had the same hole, but an emptied server got that before it joined, and it gets the metadata
  later. This is where a log entry per shard is needed: a shard logs the retention before it answers a reader. For the same reason, a server reads the retention before it tells a reader that the feed is off.
- **My first version could stop a shard.** If no replica had some changes, an install waited for every server that might, also for an unrelated one that was down. That probably caused one failure in CI, and the simulator reproduced it. It now waits only for replicas
  (`TestChangesThatNoReplicaHasBlockNoRestart`).
- **Time markers are changes too,** so their expiry ended the cursor of a reader that had missed nothing. A shard now keeps the time of its last change of an application's key, and a cursor after that never expires.
  If applications commit again, a cursor that is older than `--max-age` can still expire for a marker alone. An exact fix needs a second time in every position, which the stored logs lack; it was not attempted. `TestExpiredTimeMarkerEndsNoCursor` is expected to fail.

## Checks

The simulator now fails as soon as a server raises the expiry time further than a retention allowed while that was current. It counts the bytes on the server's disk itself. Its fault bound is also stricter:
an emptied server counts only until it has rejoined, not until it has copied its changes.

Four servers of b69ded6, one with gaps in 12 shards, were upgraded in turn under load, with an old and a new server rebuilt meanwhile. The feed had all 37,156 acknowledged keys once, also after each disk was replaced.
