# The message "`--as-of TIME` selects it again" omitted `--server-clock-lag`

- **Found by** a review of the restore to a time.
- **Symptom.** After a restore or an export with `--server-clock-lag`, the printed flag alone selected another state, or was refused.
- **Cause.** The message had only the time.
- **Fix.** It repeats the lag too.
- **Test.** `TestSelectionRepeatsTheServerClockLag`.
