# A full backup over a slow link hides later cuts

- **Found by** an independent test of the operator's tools.
- **Symptom.** At 0.7 Mbit/s, `--as-of` between a full backup's time and the next cut gave a state 14 s old. The two times that the command prints were true.
- **Cause.** A full backup's time follows the download of the modules, and `FindPoint` selects the highest time.
- **Why it is open.** Preferring the later cut would let one time select another state once a lagging archive has caught up, and an interrupted restore needs the same state.
  Dating the backup before the download would give it [later functions](archived-functions-time.md). Neither was tried.
- **Workaround.** Name a time just before the full backup's, or after the next cut.
- **Test.** `TestSlowFullBackupHidesNoLaterCut` is expected to fail.

**Since then.** [Time markers](time-markers.md) replaced the cuts, and that test passes.
