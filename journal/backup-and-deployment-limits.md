# Limits of backups that need a new feature

A model's review listed these from the manual. Each was examined in the code, and stays.

**A client takes a new, not yet restored cluster for its own.** It has the addresses of both, starts while the source is down, and has
no stored state. The new cluster is then the same as any freshly initialized one. A client could refuse every cluster that does not list
all its silent addresses, as it does for an unpromoted copy. But a drained server, a load balancer or a lost standby site would then keep
every program from starting. The cluster must be told at `init` that it awaits a restore, which is a new option. Until then the mistake
is not silent: the restore refuses a cluster with objects, and names one.
`TestClientOfALostClusterDoesNotWriteToAnUnrestoredOne` is expected to fail.

**A continuous backup checked only the names of its files of changes.** It now [reads the unencrypted ones back](damaged-file-of-changes.md).
It also missed the loss of one that has only a time marker, which leaves no gap. It now remembers each such file that it has written or listed, in memory, and stores a lost one again
(`TestWriterReportsALostFileWithOnlyATimeMarker`). Nothing shows such a loss while no backup runs.

**A backup has the feed's order, not the real-time order.** The latter needs a pause of all commits, which `export` offers.

**The backup command of the release with cluster version 2 omits roles and schemas** if it is still used after the upgrade. It does not
know them. Its requests have no version, and equal those of the next release's `export`, `verify`, `restore` and `function list`, which must keep
working during a rolling upgrade. So servers cannot refuse only that command. The upgrade procedure replaces it. A model-run test confirmed the
loss. `restore` and `restore --check` now say what such a backup lacks (`TestCheckSaysWhatFormatVersion1Lacks`), which is no fix.
