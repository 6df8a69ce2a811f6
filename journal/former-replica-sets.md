# A former replica set elected a leader again

**Found by** an independent test of storage faults, on real processes. Reads were stale, and up to all commits that were acknowledged in a partition were later gone.
Only one server at a time had lost disk state:

- A paused leader was replaced, and the disks of its two peers were then replaced in turn. It resumed in a partition with those two and sent them checkpoints.
  They no longer counted as empty, so the unanimous restart quorum (S12) elected it.
- One server was replaced and a second got an empty disk. After a power cut the third started on an old copy, before the current replicas.

**Cause.** Only logs and tombstones kept a former set from forming that quorum. A server counted as rejoined once it voted in its current shards, and never regained its tombstones.

**Why the tests missed it.** The model allowed a disk loss only while some server of each former set still knew of the move. The simulator never ended a server's fault once replicas moved.
Both now end it when the product reports the server as rejoined. Without the fix the model then loses an acknowledged entry (`-spares 3 -mutation no-chosen-position`, after 162,000 schedules).

**Fix.** After each start, a server syncs a chosen position for every shard in which it does not vote, and refuses candidates and leaders that precede it (`protocol/paxos/rejoin.go`).
`/healthz` and the ready state wait for that. The model shows that each part is needed: the leader confirms its ballot, a member gets no position, and a candidate checks its own.
It also holds with clean restarts, whose stop records may be old or cloned.

Two more rules protect a former set that is beyond the fault bound. A process that started without a log counts as empty until it has rejoined, whatever it was sent.
A forgotten server is excused only until the controller removes it from the layout, which it does once no current configuration names it.

| rejected | why |
|---|---|
| Only mark replaced disks | In the second case one disk is marked, which the quorum tolerates. |
| Write a tombstone for each shard | It costs a replica per shard on every server, and refuses the shorter checkpoint of a new leader that needs the server for its quorum. |
| Keep the mark of every empty start on disk | A power cut during a move to F+1 new servers would void the new side's quorum for good. |
| Vote only after all positions are known | One unavailable shard would block the others. |

The model's first counterexample with the fix was its own: a leader promoted a dead incarnation after it had heard the next one. The server discards such acknowledgements, and the model now does too.

An independent test of the fix found three faults in its first form:

- It was off at cluster version 1, and the absent server that the bug needs is what keeps the version there. Now a leader announces that it reports positions, and servers ask any that does.
  A binary of version 1 ignores the new fields on disk.
- The mark of an empty start was only in memory. A stale leader refilled an emptied server, that restarted, and `forget` then gave up the only server with the last commits.
  The mark is now synced with the first configuration that names another process of the server. A new server never gets it.
- After a power cut, one leaderless shard failed `/healthz` on every server, which is the readiness probe on Kubernetes. Now only a disk without any record of that shard waits for it.
  A server with data may be an old copy, so it has not rejoined yet, and `unjoined_shards` says so.

**The bound.** For a while the documents counted every former set, forgotten members included, which was weaker than the first release's bound. A review found that no schedule needs it.
More than F empty or forgotten servers void the restart quorum. With fewer, F+1 of the set's disks are intact, and one of them has accepted the move, unless it is an old copy or a clone.
The model now has the first release's exemptions again, and exempts every former set without an old copy or a clone too. That argument needed [a fix](refilled-learner.md) of the mark.

One schedule within the bound was left: disks replaced under a leader of the first release, which reports no position, and then one old copy. Such a leader answers an outsider's pre-vote
with its last chosen configuration, so the server now stores that as an unconfirmed position before `/healthz` succeeds. It counts as empty until a new leader confirms one.

**What remains**, each with a test that is expected to fail:

- `TestFormerLeaderDoesNotLeadEmptiedServersOfVersion1`. An emptied server that runs the first release stores no position, and reports an intact log once a stale leader has refilled it.
  Its promise is then that of a server which has only crashed, so no candidate can tell them apart. The test emulates that reply.
- `TestFormerSetOnOldCopiesElectsNoLeader`. If every server of a former set is stale, an old copy, or forgotten in their layout, and they are cut off from the rest, they have exactly the state
  that they had after a power cut before the move. They had to proceed then, so no rule can stop them now. The first release's bound excludes this too.

**Cost.** One request and one ballot confirmation per foreign shard at each start, and about 25 bytes per such shard in each checkpoint. A server with an empty disk fails `/healthz` while any shard has no leader;
it still votes and serves.

**Tests.** `former_set_test.go` in the simulator, with six planted bugs; `TestRulesHoldWithDisksThatAreReplacedAfterMoves` and four mutations in `spec/membership`.
