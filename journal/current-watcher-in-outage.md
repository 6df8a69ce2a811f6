# IsCurrent was true during an outage

- **Found by** an independent test of the Go client: after a change of server, `IsCurrent` turned true although watched shards were down. That case had been fixed since, by requiring a consistent frame.
- **What remained,** found by reading. A slow reader's keepalive reported the stall, and the watcher then consumed a frame from before it, which made it current again.
- **Fix.** Both clients ignore, for this purpose, the frames that had arrived before the report. This costs nothing.
- **Test.** `TestFrameFromBeforeAnOutageDoesNotMakeTheWatcherCurrent`.
