# A released setting stopped the upgraded server

**Found by** the reproductions of other bugs, whose servers have `--busy-poll=false`: all of them failed to start.

**Cause.** The busy poll had been deleted together with its flag, and an unknown flag or YAML key is an error. So a server that
followed the released runbook did not come back from its upgrade. The changelog had an upgrade step, but users gained nothing by it.

**Fix.** The flag exists again. The old spinner needed a tracker of attempts, which is gone, so the loop now simply polls while it has
work and no thread waits for a core. That uses a core at any load, so it is off by default. Its gain in latency was not measured.
A flag without effect was the other option, and would have been a setting that is silently ignored.
The flags in the released and the current command reference were compared, and no other is missing.

**Test.** `TestSettingsOfTheLastReleaseAreAccepted` in `cmd/qgraph`.
