# A watch kept an overwritten value

## How it showed

Independent tests of the Go client and of recorded histories killed a hot object's leader. A watch then showed half a transaction, and kept the object's previous value for good.

## Cause

Without commit times, a new leader publishes a recovered commit with bounds, of which the lower is 0. The session server sent every change below its frontier,
so that commit overtook its predecessor, which had an exact time. The client keeps the last change of a key.

At cluster version 2 every commit has its exact time, which is not below its dependency's (H1, H2), and the original cases pass. Live queries, the change feed and snapshots
exist only at that version, and apply equal times in log order. The fault remained at version 1, that is, during a rolling upgrade.

## Fix

A change with bounds that is due removes its key's earlier changes from the backlog. Its upper bound already keeps the frames inconsistent until the frontier has passed them.
It costs one more pass over a watcher's backlog per frame.

Random load with leader crashes did not find the bug in 100 seeds per layout. It needs a predecessor whose `Decide` arrives after the new subscription, and a third lock that holds the frontier.

## Tests

`TestRecoveredChangeIsNotOverwrittenByItsPredecessor` in `internal/protocol/watch`, and the simulator's `TestWatchOrdersRecoveredDependentVote` at both versions.
Without the fix, the latter fails at version 1 for seeds 26, 29 and 35.
