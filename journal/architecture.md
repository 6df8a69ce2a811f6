# A leader per shard, with Paxos Commit over the shards

**Problem.** Commits must touch only the replicas of their objects, survive any two servers, and not
depend on one coordinator. The number that matters is the p99 of a four-object transaction, on hot
objects and during failures too.

**Choice.** Each shard runs Multi-Paxos, and its leader votes for it. One round to 3 of 5 acceptors always
suffices, and a hot object has one queue. The price is a failover pause on the shards that a dead server
led: 6.5% of transactions when 2 of 120 servers die.

## Options ruled out by reasoning (none was built)

| option | why not |
|---|---|
| One acceptor set per transaction, F+1 voting replicas per object (GoshawkDB) | The requirement is a majority in every touched set. One slow voter delays the commit, and clean-up needs every replica: one dead server of 120 stops it for about 16% of transactions. |
| Leaderless votes by every replica (TAPIR, MDCC) | No failover pause, but one round needs 4 of 5, two servers down force a second round, and hot objects split votes. Worth building if failover decides the p99. |
| Two-phase commit over a Raft library | A second replication round for the coordinator's record, and restarted disks are trusted. |
| The client as coordinator | Locks would be held for a client's round trip, and a faulty client could break atomicity. |
| The coordinator on a touched shard's leader | Saves messages, but losing that replica set then loses the coordinator too, and strands locks on healthy shards. |
| Leader leases | A paused virtual machine could serve stale reads. |
| Timestamp snapshots for read-only transactions | Without a clock bound they can see a later commit and miss an earlier one. |
| Vector clocks keyed by object | A hot depot inherits an entry for every truck that it meets. |
| Leaders push to clients directly | 30,000 x 120 connections. |

## First guesses that were wrong

"Model" rows can be replayed as mutations in `spec/`.

| guess | what broke | known by |
|---|---|---|
| "No record" means aborted | A forgotten commit was later reported as aborted | model |
| `Decide` is sent once | A failover lost it, the other shard died, and the locks stayed | model |
| `Seal` is always accepted | After a `Revoke` it split the outcome | model |
| An attempt has one coordinator | A duplicate's abort cancelled the other run's vote | model |
| A deposed leader may refuse a `Prepare` that it appended | The vote survived, and the outcome split | model |
| One log entry can swap an incarnation | An old leader and a rolled-back disk overwrote a chosen entry | model |
| A cold restart only changes phase 1, and any reply counts | Deadlock; and disks rolled back in turn elected a stale log | model |
| A new leader adopts the best log that it hears of | Its promises were counted in an obsolete configuration | model |
| A removed replica deletes everything | It helped elect a lagging server | model |
| Deliver a change when each shard has caught up to its clock | Of 10,000 small contended runs, 8,770 showed half a transaction ("received") or 1,253 deadlocked ("delivered") | throwaway simulation |
| Priority-ordered queues cannot deadlock | Votes cannot be pre-empted, so wait-die is needed | counterexample |
| A snapshot can hold all leaders at one instant | It stalls the cluster, and rarely completes under 1% loss | estimate |
| Few replication peers make batches large by themselves | At peak a link carries one accept every 3 ms; only pacing batches them (about 1,750 against 590 us per commit) | estimate from measured costs |
