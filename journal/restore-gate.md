# Keeping applications out of a restore

## Problem

On 141b739 only the manual kept applications away. A commit 40 ms after the start of `qgraph restore` was acknowledged and then
overwritten, and `export` and `verify` succeeded on a half-restored cluster. No test ran a client during a restore: the audit restores
into an idle cluster, and the simulator had no restore at all.

## Design

The layout says that a restore is unfinished. Servers then refuse applications and close their sessions, and leaders refuse their
commits. The restore checks that the cluster is empty before that, so that a wrong `--address` causes no outage, and again afterwards.
The second check is a barrier snapshot. Every leader knows of the restore when it answers the barrier, so the snapshot has every
application's commit that can ever succeed.

## What failed

**Refusing only in the sessions.** The first version assumed that a server that had missed the layout would get it before it could serve
anything. A test paused and partitioned one server during the start of a restore. When the partition healed, 28 to 32 of 32 commits through
that server succeeded, in four runs of four. Its waiting commits outlive their sessions, and the layout takes a round trip to arrive. Now leaders
check, and during a restore each batch carries the layout until its receiver has confirmed it. The simulator finds the removal of either rule within six seeds.
Waiting for every server would have been simpler, but one that is down would then block a restore.

**Reading each key before writing it**, so that a restore never overwrites anything. It was the safeguard for the first version, and the
leaders' check made it redundant. A batch now reads only the restore's state, which stops a paused run after another has taken over.

2,000,000 objects into `qgraph dev --servers 5`, alternating with the release, on a shared 32-core machine with a load average above 50.
Wall times on it vary by a factor of two, so the command's CPU time is the better measure.

| version | seconds | CPU seconds |
|---|---|---|
| 141b739 | 12.3, 9.8, 5.9 | 8.7, 9.2, 10.2 |
| reading each key (commit b75a9ed, with the leaders' check) | 13.5, 14.2, 17.3 | 15.9, 14.8, 14.9 |
| reading only the state; the release took 12.0, 12.2 and 12.4 s in these runs | 14.7, 15.5, 11.8 | 9.5, 9.4, 9.9 |
