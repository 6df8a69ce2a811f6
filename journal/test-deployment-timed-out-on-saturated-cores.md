# End-to-end tests killed a function deployment on saturated cores

- **Found by** repeated runs of the end-to-end tests, with about five runnable threads per core.
- **Symptom:** `TestCalls` and `TestQueriesObeyRights` failed in their set-up, where `qgraph function deploy` ended with "signal: killed".
- **Cause:** the tests were wrong. Each server compiles the module for about 10 s of CPU time. The command allows 4 minutes for that, but the tests killed it after one.
- **Fix:** `deployCallFunctions` gives this set-up step 5 minutes. No assertion has changed, and the product has not.
- **Test:** the seven tests that call it, repeated under the same load.
