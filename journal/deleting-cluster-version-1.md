# Deleting cluster version 1

## Problem

About 70 files had code that let servers and clients of 141b739 run beside current ones, and three known issues came from it. Its stopped data must still open.
The current code always gives votes a commit time. A server of 141b739 takes a vote's log index as the version of its writes, so one such entry would make its replica diverge.

## Options

| option | result |
|---|---|
| Treat a stored layout of version 1 as version 2, and refuse only peers of 141b739 | Unsafe. A server of b69ded6 at version 1 starts its commit clock when it hears a time, and then passes times on to its peers of 141b739. |
| Rewrite the layout to version 2 or 3 when the directory opens | The copy in shard 0 and those of other servers differ from it, under one layout version. The metadata's migration belongs to the transaction that raises the version. |
| **Keep the layout at version 1, and accept only peers of version 3 until it rises** | Chosen. The ordinary upgrade then raises it from 1 to 3. |

The directory gets version 3 before the node starts, because even an isolated node logs a time limit, which would start the clock of b69ded6 after a rollback.
That step is final, so the server first asks the members. If one runs at version 1, it exits and changes nothing. If one has a later layout, the directory is only an old copy.
The question is not needed for safety: old and current servers never exchange a batch, so each side is down for the other.

A `Hello` of 141b739 equals one of b69ded6, so such a client is refused at its first commit, which has no secret. Its reads still work.

## What stays

- Votes and outcome records with the time 0, versions that are log indexes, and unconfirmed positions are read from the disk.
- `Route.reports_position` and `Welcome.has_advisory_locks` are still sent, because b69ded6 reads them.
- Attempt IDs are still redacted in errors, because whoever knows one can abort it.

## Checks

Three servers of 141b739 were killed under the load of b69ded6's `qgraph chaos`, and started with this binary. In one run, s1 had been upgraded to b69ded6. In three runs, 35 to 117 recoveries ran,
the cluster rose to version 3, and the checker found no violation in about 5,000 commits each. CI has only directories of one server, and a mock for the refusals.

**A wrong guess.** `removeSupersededChanges` was kept at first, because the body of a moved object also has only a lower bound as its time. Its planted bug was then no longer caught:
that bound is the time of the departure, which no earlier write of the key exceeds. Both are deleted.
