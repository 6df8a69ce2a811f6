# A lost shard blocks hot objects on healthy shards

A model-run test found the first two triggers. The test that was written for their fixes found the others.

## How it showed

1. Updates of a hot depot also need a lost shard that the client does not name: an index partition, or the target of `SetGroup`. They fail, as they should.
   On real processes, the updates of the depot alone fell from over 22,000 in 10 s to under 100, and some were refused.
2. A [pending attempt](locks-of-pending-attempts.md) locks the hot object A. Updates of A wait for seconds instead of failing fast, and many end with an unknown outcome.
   If some transactions update both A and B, 35 to 60% of the updates of B alone fail too, although no pending attempt locks B.
3. After the fixes of those, 50 such failing updates a second still took a simulated depot from 1,500 commits a second to 0, and 50 failing calls took another to under 100.
4. A commit that a server refused at its admission, and a validation that it refused because of a range right, kept their advisory locks until the lease ended.

## Causes

1. `endLock` sent no release to the shards of the commit, because their `Prepare`s would end the lock. But the coordinator refuses an attempt with a leaderless shard before any `Prepare`.
2. The leader ignored how long a vote had been undecided, and kept granting A with the prepared value. Each batch got a dependent vote, and held B until it was revoked. The reruns kept A hot.
3. A batch is one attempt, so one such member fails it, and all its members then take a turn each. In the first 2 s of an outage the refusal is a retry, so the same members failed again together.
4. Clients assumed that every commit which was sent ends its lock, and the front end assumed that of every validation.

## Fixes

1. The front end releases the lock on all its shards when it answers a commit with any refusal.
2. A vote is overdue after 250 ms and its timeout extension. Its write is not shown, and no vote depends on it. A lock request, a read under a lock and a `Prepare` that would keep other objects idle
   are refused at once. The refusal names the keys, so clients drop their copies, and their next transactions wait in a read, where they hold nothing.
3. The front end keeps the shards that are down and the overdue keys (`outages.go`). A call that needs one leaves its queue, and an update gets no lock. A lock request has no values, so it does not tell which
   index partition the commit needs. Once a commit on a hot object has needed a shard that is down, an update of it that may do so too therefore first commits without a lock: it is refused before any `Prepare`, or its conflict shows that it may queue.
   For 5 s after such a refusal, the Go and TypeScript clients put small indexed writes into their lock requests, so the healthy updates need no such commit.
4. The front end releases the lock after a refused validation too. Both clients release it after any refusal of a commit but a conflict, because a session can refuse a request that never reaches the front end.

## Options and wrong guesses

- The first idea was to treat a vote as overdue after 2 s, when requests fail fast. Every batch in between would still wait for its own timeout. Making it overdue at once when its coordinator fails would empty
  a hot object's queue in each ordinary failover.
- Refusing only lock requests left 29 commits in the first second, of 1,346: a member read the locked object under the batch's lock. With reads refused too, it is 735, the failure's detection included.
- Letting a refusal name the member that caused it would still waste a turn per failing transaction, and a client that retries at once would spoil every batch. Not built.
- Without the values in lock requests, a closed loop of healthy indexed updates kept 73% of its rate on real processes (one run), and 1,223 simulated commits met the depot's lock instead of 43.
- At first that trial commit applied to every hot object with a partition or a directory that was down. A second model-run test showed that such objects kept only 40 to 66% of their rate, although no transaction
  needed the shard. Restricted to the objects that have met the outage in the last 2 s, they kept 94% and 98%.
- A commit without a lock still got a `Prepare` on the hot object's shard in the first 2 s, met its lock, and so passed as healthy. It now gets none while another shard has no leader.
- Making every update try without a lock while any shard is down needs no list of groups in the lock request, but costs all hot objects a round trip. Not built.

## Result

In the simulator, each of two depots gets 450 healthy and 50 failing transactions a second. These are the commits of the 1,126 healthy ones within 2.5 s of the failure:

| the failing ones need | updates before | calls before | now, each |
|---|--:|--:|--:|
| a group on the lost shard | 60 | 424 | over 1,012 |
| an index partition on it | 134 | 472 | over 1,012 |
| to read a locked object | 84 | over 1,012 | over 1,012 |
| to overwrite a locked object | 55 | 2 | over 1,012 |

None fails now, and their p99 is at most 310 ms, which is the detection of the paused servers.

Six real servers with F=1 shared four cores of a busy machine, and two were killed. Two depots had 32 healthy workers each, one with updates and one with calls, which also wrote indexed objects. Six further
workers per depot needed a lost key, partition or group every 100 ms. These are the healthy rates in the 8 s from the failure, as a share of the 6 s before it. None of those transactions failed in these runs.

| load | updates, 68fca399 | updates, fixed | calls, 68fca399 | calls, fixed |
|---|--:|--:|--:|--:|
| 1,000 a second | 40%, 13% | 100%, 100%, 96% | 169%, 99% | 100%, 100%, 100% |
| closed loop | 18%, 12%, 9% | 80%, 77%, 95%, 90% | 45%, 62%, 51% | 85%, 82%, 126%, 111% |

The last run of each row has the final code, and the others lack only the restriction to objects that have met the outage. The closed loop lacked one more fix, below. Without the failing workers it kept 98% and 107%. One earlier run committed almost nothing even before the failure, at a load average of 147, and did not repeat.

## A refusal turned off direct routing

A model-run test measured 64 to 87%, also before these fixes, in a client whose own commits meet the lost shard. Each refusal by another server than the session server sent all of the client's requests
through the session server for 2 s, in case that server was cut off. Now the pause ends once the session server reports the same shard, and only repeated commits still go there (`connpool/routing_pause.go`).

Pausing only the requests that name the shard was rejected: a client does not know the shards of its index entries.

On nine servers with 2 ms round trips, a hot object of that client kept 61, 67 and 62% of its closed-loop rate before, and 96, 113 and 101% after, in alternating runs on a busy machine. Its private objects keep 96 to 117%. None failed.
The test is `TestLostShardPausesOnlyTheRoutingOfRepeatedCommits`. It still passed when the session server's refusal was not recorded, which `TestRefusalByTheSessionServerEndsThePauseOfRouting` now catches.

## Cost

On an object that has just met an outage, an update makes one more commit attempt if it overwrites an indexed object without reading it, writes over 8 KiB, or comes from an older client.
A call that overwrites an indexed object without reading it can still fail one batch, if the entry that it removes is on the lost shard.

Without an outage, a lock request has 8 more bytes per group change. `qgraph bench regional --fleet tiny` on four busy cores committed 5,222, 5,557 and 5,818 a second before fixes 2 and 3,
and 5,144, 6,253 and 6,424 after them, in alternating runs of 5 s.

## Tests

The simulator's `TestFailedMovesToALostShardDoNotBlockAHotObject`, `TestUpdatesOfAHotObjectFailFastBehindAPendingAttempt`, `TestPendingAttemptDoesNotBlockAnotherHotObject`,
`TestHotObjectsKeepTheirRateWhileAnotherShardHasNoMajority`, `TestOutageThatNoTransactionMeetsRefusesNoLock` and `TestEveryRefusalReleasesItsAdvisoryLock`. The last ends a locked run in 15 ways, with and without a range right, and allows no lock to expire.

A new leader now retains all inherited records, so the planted bug `call_record_not_retained` had no effect any more, and 12 minutes of seeds did not catch it. It now omits the wait for a call's acknowledgement, and is caught.
A planted bug that clears `IsRetaining` of a call's record would still have no effect. Only a coordinator's `Decide` reads that flag, and a commit cannot have the ID of a call. In 200 seeds each of the mixed workload and of
sequenced calls, no such `Decide` named a call. `coordinator_releases_retained_record` ignores the flag of every record instead, and is caught.
