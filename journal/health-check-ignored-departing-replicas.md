# `/healthz` ignored the shards that a server was leaving

**Found by** an independent test of recovery, on real processes.

**Symptom.** During a drain with F=1, two disks were replaced in turn, each after `/healthz` had returned 200, and the shard was lost. With F=2 and one server
down, a rolling restart cost a shard its quorum.

**Cause.** The check covered only the shards for which the layout lists the server. The layout drops a server when a move starts, but the shard needs its
vote until the move ends.

**Fix.** No local check can work, since an empty disk has no configuration. After each start the server asks the others for their statuses, until no shard's
newest configuration can name an earlier incarnation of it (`server/vote_survey.go`). A shard never gains such a voter, so the result is kept, and a
later outage does not fail the check. `can-stop` had the reverse gap: a learner can become a voter between the check and the stop. It now counts that.

**Cost.** One status request to every server after each start, repeated while a shard is in doubt. A silent server delays the first 200 by up to 2 s.

**Tests.** `TestHealthCheckWaitsForAShardThatTheLayoutMovesAway`, `TestCanStopCountsALearnerThatMayBecomeAVoter`.
