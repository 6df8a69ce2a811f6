# A restored time had the functions of a later one

**Found by** an independent test of the operator's tools.

**Showed as** a function that was missing after `restore --as-of TIME`, although it was removed after `TIME`. The removal fell within a full backup. A plain `backup` had the same skew.

**Cause.** Functions are not in the snapshot. The backup fetched them after it had read all shards, but is dated at its cut. A file in `functions/` likewise took its time before its content.

**Fix.** A capture fetches the functions right after its cut, and its end time follows that. A file of functions takes its cut after its content, and a restore uses those from the
full backup's start on. A writer that is told to stop now archives the functions once more, before its last cut; it used to omit a deployment of the last 5 s.

**Cost.** A backup holds the compressed modules in memory while it reads the shards.

**Test.** `TestBackupsHaveTheFunctionsOfTheirOwnTime` in `test/e2e`.
