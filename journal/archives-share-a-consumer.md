# Two archives shared a consumer

**Found by** an independent test of the operator's tools.

**Showed as** a lag of 1 s while one of two S3 services was down. Both archives were `s3://backups/fleet`, with different `AWS_ENDPOINT_URL`.

**Cause.** The consumer's name was a hash of the argument's text.

**Fix.** It is a hash of the endpoint, bucket and prefix, or of the absolute path.

**Still open.** Directories with one absolute path on two machines share a consumer. The host name is no remedy: a container gets a new one
at each start, which would leave a lagging consumer behind. A fix needs an ID in the archive.

**Cost.** The names change once, so a consumer from an earlier build must be deleted.

**Tests.** `TestArchivesWithOneLocationTextHaveSeparateConsumers` in `cmd/qgraph`. `TestDirectoriesWithOneAbsolutePathHaveSeparateConsumers` is expected to fail.
