# The runbook's repair missed expired changes

- **Found by** an independent test of the operator's tools.
- **Symptom.** For a time that the archive had and the change feed did not, every step succeeded, and objects stayed damaged. So did keys with a backslash or a tab.
- **Cause.** `qgraph changes` starts at the earliest retained change, and the list of keys went through `@tsv`.
- **Fix.** The procedure stops unless the feed's first change precedes the time, and keeps keys in JSON.
- **Test.** `TestRunbookRepairsDamagedObjects`.
