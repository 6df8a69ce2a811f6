# A follower whose disk hangs counts as working (open)

**Found by** a model-run test of storage and membership.

**Shows as** a healthy `status` 15 s after a server's syncs stopped returning, under a light load. `can-stop` then permits a stop that halts
commits. If the server led no shard, it is never replaced.

**Cause.** A leader reports a voter as lagging only once it has dropped entries that the voter lacks. `GetVoterState` and the controller use
neither the age of the oldest unacknowledged entry nor the server's own sync delay.

**Next idea,** not attempted: report a voter that has owed an acknowledgement for seconds. That must not replace servers when every disk is slow.

**Test.** `TestFollowerWhoseDiskHangsDoesNotCountTowardsAQuorum`.
