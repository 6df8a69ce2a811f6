# A lost shard blocks hot objects on healthy shards (open)

A model-run test found it.

## How it shows

1. Updates of a hot depot also need a lost shard that the client does not name: an index partition, or the target of `SetGroup`. They fail, as they should.
   On real processes, the updates of the depot alone fell from over 22,000 in 10 s to under 100, and some were refused.
2. A [pending attempt](locks-of-pending-attempts.md) locks the hot object A. Updates of A wait for seconds instead of failing fast, and many end with an unknown outcome.
   If some transactions update both A and B, 35 to 60% of the updates of B alone fail too, although no pending attempt locks B.

## Cause

1. (Fixed.) `endLock` sends no release to the shards of the commit, because their `Prepare`s would end the lock. But the coordinator refuses an attempt with a leaderless shard
   before any `Prepare`, so the lock stays until its lease ends. A trial build that always sends the releases passed the test, and the run on real processes.
   In the simulator it needs a lock on a second healthy shard. With both objects under one leader, no lease expired.
2. From reading the code: `hasPreparedWrite` and `FindDependency` ignore how long a vote has been undecided, and only a request that waits reaches `checkPending`.
   So the leader keeps granting A with the prepared value. Each batch gets a dependent vote, and holds B until it is revoked. The reruns keep A hot.

## Fix of the first

The front end releases the lock on all its shards when it answers a commit with any refusal, so no path can miss it. A commit that succeeds sends no further message.

## Next idea for the second

Once a vote is older than `timeouts.Outage`, neither show its write nor let a vote depend on it, and refuse with the error that names the attempt.

## Test

Each of these simulator tests first passes without its trigger.

1. `TestFailedMovesToALostShardDoNotBlockAHotObject`
2. `TestUpdatesOfAHotObjectFailFastBehindAPendingAttempt` and `TestPendingAttemptDoesNotBlockAnotherHotObject`, which are expected to fail
