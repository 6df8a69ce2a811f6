# Two overlapping backup writers left a consumer that lagged for ever

**Found by** a model-run test of [the fix for copied archives](copied-archive-shared-its-consumer.md).

**Showed as** a false lag alert, after a writer had started on a symbolic link to an archive whose first writer still ran.

**Cause.** The second writer took the other path for a move, and deleted the consumer and its ID. The first created the consumer again, and
then no file named it.

**Fix.** The recorded location has its symbolic links resolved. For paths that still differ, such as two mount points, a writer that stops
deletes its consumer if the archive names another.

**Stays.** With such paths, a first writer that is killed leaves its consumer, which `changes consumer delete` removes.
`TestKilledWriterAtAnotherLocationLeavesNoConsumer` is expected to fail.

**Cost.** One listing at a writer's stop.

**Tests.** `TestDirectoriesWithOneAbsolutePathHaveSeparateConsumers`, which again requires one name for a directory and a link to it, and
`TestOverlappingWritersAtTwoLocationsLeaveOneConsumer`.
