# An independent test of queues and budgets

**Scope.** The changes from 65449ab to 18285bca, except the standby's. Each diff was read first. A temporary program then drove three to six server processes through the Go client, on seven cores
of a machine with a load of 40 to 320. So the times show starvation, and not speed. "Faults" is one every two or three seconds: a kill, a pause, repeated stalls of 130 ms, or a link that is cut in one direction.

## The find: an oversized commit starved

A commit above its server's [share of memory](large-commit-memory.md) starts only while no other large one runs there. The scheduler held back later commits for it, but occasional ones never enter the scheduler.
While those overlapped, it waited. Servers with the default `--memory` have a share of 17 MiB, so small ones were affected most.

Five servers of 512 MiB had round trips of 50 ms. Clients of one server each wrote 260 kB about twice a second, and another wrote 6 MB:

| build | small writers | latencies of the 6 MB commit | highest of the small ones |
|---|--:|---|--:|
| b69ded6 | 55 | 0.3 to 0.4 s | 0.4 s |
| f13a5ce9's budget | 30 | 7.7, 4.2 and 0.6 s | 0.6 s |
| | 40 | 10.4 s | 0.5 s |
| | 55 | `ErrOverloaded` after 13.3 s, and 5.7 s | 0.4 s |
| 7f7a50ca, two runs | 40 | 0.4 to 0.7 s | 0.8 s |

The first commit that lacks memory now reserves it. No other leaves the scheduler until that one has started, and an occasional one starts only if both fit.
`TestOccasionalCommitsDoNotStarveAnOversizedOne` completed none of its three commits before.

A first version sent every occasional commit to the scheduler while any reservation existed. With 55 writers they took up to 3.5 s in one run, probably because a small commit's reservation
lasted while the large one's cost was paid off.

## What held

One run each, unless noted.

| change | check | result |
|---|---|---|
| `checks_uniqueness_first` | 14 clients take, free and transfer one unique value, with blind writes and patches. A hot object names its owner, so the last run's read determines the only right outcome. With faults, on the new servers, on b69ded6 and through an upgrade. | About 7,300 updates in four runs, one without faults. No violation was false or missed. |
| `PatchJSON` | 16 cases with schemas, unique values, own references and counters, queries, undone scopes, handled failures and range rights; 300 tests of a value that another client has just changed | All right. The write right included the read right, so no read was denied. TypeScript was only read. |
| Budget of commits | Commits of 1 to 12 MB with faults, restarts and clients that close early; 12 MB commits to a shard without a majority | `large_commit_bytes` returned to 0. Large commits to healthy shards took at most 1.4 s. |
| ... in an upgrade | The same sizes, two runs | No leak. At a load of over 200, 12 of 41 updates got `ErrUnavailable` in one run, and none in the other. The cause was not determined. |
| Followers keep recent entries | 24 MB/s on 1,024 shards, with 384 MiB | At most 20 MB of log, with a limit of 25. The rule can exceed that limit by what arrives in 0.6 s. |
| Ignored path trials | A server that every quorum needs is paused for 90 of each 130 ms, and loses one link in either or both directions | No update failed. The slowest took 1.4 s, as on b69ded6. With both directions cut, b69ded6 needed only 0.7 s. |
| Queues of hot objects | 120 writers, and two clients with round trips of 40 and 200 ms; a view of a sum over 21 objects. With faults, and through an upgrade. | 11,513 updates in two runs. None failed, or was lost or repeated. The slow clients waited at most 4.3 s, and the others 3.8 s. |
| Calls on helper threads | Functions that loop, sleep, read for ever or panic, beside increments and updates. Busy cores start no helpers, so two builds forced them on, one with `-race`. | No race, and no lost increment. Updates took at most 0.3 s. |

Only read: a probation delays only the return of shards, and neither an election nor an urgent handover. The caps of a client's queue and the scores of referents decide no outcome.

## The changed tests

None was eased.

- `TestOnePercentPacketLossFailsNoTransaction` begins with its earlier round, and now needs three more without a failure before the bug counts as fixed.
- The tests of first stalls, deferred followers and a hot object's unique violation lost their mark as expected failures, with the same workloads. The first passes because the shortest timeout is now 60 ms.
- The two tests of `goroutine_pool_test.go` moved to `task_queue_test.go` with their limits.
- Two standby tests expected a switch to be refused until an unconfirmed fence was forgotten. A switch now keeps that fence. Their replacements in `test/standby/fence_test.go` check that the lost site is fenced when it returns.
