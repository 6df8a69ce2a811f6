# A continuous backup retried for ever on another cluster

**Found by** a model-run test of a new user's first week.

**Showed as** a process that neither archived nor exited, after its servers were emptied, restored and promoted. The new cluster has no
backup consumer, so no alert showed that.

**Cause.** The session follows its cluster to a promoted copy. The writer refused to mix the two in one archive, but repeated that refusal like
any other error.

**Fix.** That refusal ends the command with the error that it gives at a start. The changes that it had read from the former cluster are
archived first.

**Cost.** A backup that has the addresses of both sites of a standby pair exits at a switch, and must be restarted after the switch back. That clients wait for the former cluster until the promotion is intended; the manual had promised otherwise, and is corrected.

**Test.** `TestWriterEndsOnceItsSessionReachesAnotherCluster`.
