# An emptied voter counted as intact after a stale leader had refilled it

**Found by** an independent review of the fixes for [former replica sets](former-replica-sets.md), as a lead. The simulator then showed it.

**Symptom.** With F=2, a leader was paused, a new server became a voter, and a commit reached it and two others. The new server lost its disk. The leader resumed and
refilled it, and it restarted. `forget` then accepted the loss of the other two, and with two empty disks the shard elected a leader without that commit. Both should have been refused.

**Cause.** The mark of a lost log was written only when a received configuration named an earlier process of the server. The stale leader's configuration did not name the server at all,
so it looked like a new one, and those get no mark: a move to F+1 new servers must survive a power cut.

**Fix.** A log that began empty records each process that follows a leader, until the server has rejoined. Promises and statuses carry that list. The candidate, or `forget`, counts the
replica as empty if its own configuration names a process that is not in it. A new server's list has every process that can be named.

**Rejected.** Marking by whether the server's ID is new. A joining server often takes its identity from a peer that dials it, as an emptied one does.

**Cost.** Two small records per shard when a server gets its first replica of it without a position. A candidate of the first release ignores the list.

**Tests.** `TestRefilledLearnerIsNoIntactReplica` and `TestRefilledLearnerAndTwoEmptyDisksElectNoLeader`, with a planted bug; `TestMoveToNewServersSurvivesAPowerCut`.
The model has the rule, but found no schedule that needs it within the fault bound in four million.
