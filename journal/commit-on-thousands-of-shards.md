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

## Fixed at cluster version 3

The same cause made batches slow. A commit of 1,000 objects touches about 640 of 1,024 shards. It sent 12 MB and logged as much, and every replica kept 2.6 KB per shard in its outcome records.

**Options.** Sending the lists once per server would change the log, whose replicas move one by one. Letting a participant fetch the lists when it recovers would still make its record wait for every watermark.
The choice was to keep both lists only on the retaining shard, for attempts on over 32 shards (S18). It is decided once per attempt: a vote with the full list could take *expired* from a participant that had waited only for the retaining shard.

**Cost.** After the loss of the coordinator, the retaining shard needs an answer from every participant, and the others need the retaining shard. Before, any participant that knew the outcome was enough. The model showed one more case: a shard that recovery has sealed can stay locked
if another shard then dies, although its coordinator lives. The model's property exempted that, until the fix below. With the limit lowered to 2, a simulated kill of two servers stalled a transaction for just over its bound of 100 ms, so small attempts keep their lists.
The simulator uses that limit in half of its random configurations.

**Result.** The commit now sends and logs 1.7 MB. Four workers wrote batches of 1,000 positions to five servers on 8 cores, in alternating runs of 4 s on a busy machine:

| | objects per second |
|---|--:|
| 0fde991 | 54,267, 47,184, 41,699 |
| before this change | 52,444, 31,498, 33,636 |
| with it | 215,998, 174,498, 184,659 |
| 0fde991, later | 34,740, 33,622, 38,778 |
| with it and the other changes of that hour | 174,108, 155,004, 181,958 |

That is 3.7 to 5.0 times as fast, so the target of five is not reliably met. Single updates from 256 workers reached 117,000 a second in one run. A batch takes 20 ms, of which 5 are in the client.
Two further changes gained nothing measurable, and were dropped: not caching the writes of a large commit, and prefetching a vote's writes before its decision.

With 8,192 shards and 1 GiB per server, an update of 10,000 objects now takes 115 ms. In a new cluster the first one still took 7 to 22 s, in up to 136 attempts. The servers were
handing over thousands of leaderships, and each attempt probably met one. That is open.
The simulator did not reproduce it: with 1,024 and 2,048 shards on three servers, no such commit ran more than twice while one server handed its shards over or took them back.
Those handovers all ended within one attempt. With eight handovers every 10 ms, five commits on most of 1,024 shards take 32 to 56 runs, and five on eight shards take 5 to 7 (nine seeds).
With 2,048 shards and 16 handovers every 10 ms, one missed its deadline of 3 s. `TestCommitOnMostShardsIsNotRetriedThroughoutHandovers` is expected to fail.

## A live coordinator releases the locks again

A review asked for the model's full property. The exempted states had three causes, each of which needs a slow coordinator and the loss of one shard.

1. A participant forgot its record before the coordinator had heard it. With a short list, *expired* stands for either outcome, so the coordinator could not release a sealed shard.
2. Recovery committed a participant, the retaining shard lost its own commit entry in a failover, and a third shard died. Only that one could have told the index of its vote.
3. The code, unlike the model, dropped the coordinator's row at the first *expired*, and so stopped repeating `Revoke`. That relied on each participant asking all others.

| option | why not |
|---|---|
| Seal only the retaining shard. | A coordinator could then revoke nothing while that shard is down. |
| Send the full lists with `Seal` and with a recovered commit. | Quadratic again, and a new request would have to tell a sealed shard of *expired*. That is unsafe beside a server that recovers with short lists. |
| Seal only while the coordinator is suspected. | It narrows the window, and the model still fails. |

**Fix.** A participant with a short list retains its record until the coordinator's own `Decide` arrives, or for the retention period. Recovery commits the retaining shard first. The coordinator goes on after *expired*.
The leader chooses which records move to storage, so no message or format changes. The model's check exempts only the states after the retention period.

**Cost.** A wide attempt that is recovered without its coordinator takes one more round of replication, and leaves one record per shard on disk for 24 hours. A new leader cannot tell which records
await a coordinator, so it retains all that it inherits, which are those of the last 2 to 3 s. Before, it retained only those of which it is the retaining shard. Neither cost was measured.

**Tests.** The model's wide configuration (1,553,793 states), its mutations `forget-without-coordinator` and `commit-others-first`, and the scripts `wide_late_coordinator_aborts`,
`wide_late_coordinator_commits` and `wide_revoke_follows_expired`. The first drafts of two scripts passed without the fix, because their cluster forgets only after a minute.
