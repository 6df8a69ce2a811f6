# A rolling restart ended watches

- **Found by** four independent tests, of both clients, of `qgraph watch` and of the runbook. A few percent of the watches of each restarted server ended with "server is stopping".
- **Cause.** A stopping server answers `CODE_RETRY`. Transactions repeat such a request, but a watch's keepalive has a path of its own, which took every unknown code for final.
- **Fix.** Both clients convert `CODE_RETRY` and `CODE_NOT_LEADER` to "unavailable" wherever they convert a failure, and a watcher waits after that error.
- **Cost.** None.
- **Tests.** `TestWatchSurvivesAStoppingSessionServer` and `scripted.test.ts`.
