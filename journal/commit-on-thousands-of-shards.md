# A commit on thousands of shards stops small servers

**Open.** Seen once in a test of the size limits, and then reproduced on real processes.

**How it shows.** Five servers of 1 GiB share four cores, and have 8,192 shards. An update of 10,000 small objects fails with `ErrUnavailable` after 16 s and 14 attempts. The servers reach their memory limit,
and hold thousands of elections, so other transactions fail too. No test has shown lost data.

**Cause.** The commit touches about 5,800 shards. Every vote lists all participants, and every decision has the index of every vote (S5). So the bytes that are sent, logged and kept grow with the square of the shards:
by calculation over 150 MB for each replica, and about 5 MB with the default of 1,024 shards. The timeouts and the scheduler assume a linear cost.

**Failed attempt.** Spreading the `Prepare`s and `Decide`s over 4 s, and repeating a `Decide` only after 10 s, let one such commit succeed in 4.2 s. The next one failed as before, at the memory limit.

**What a fix needs.** A server would have to send and log the two lists once per attempt, instead of once per shard. That changes the log's format, and replicas move between servers one by one.
Refusing such commits would break those that large clusters can complete.

**Test.** `TestBytesOfACommitGrowLinearlyWithItsShards`, expected to fail.
