# Watchers' reloads overflowed the links between servers

## How it showed

An independent test of the connectors killed the leader of a prefix of 1 MB that 300 clients watched. Links broke with "send queue is full", each reset made
the watchers load again, and unrelated commits took seconds for as long as the test ran.

## Cause

A leader limited the CPU time of scans and large reads, but not their bytes on a link. And a session server counted a prefix as one key, and ended a
load's slot after 100 ms even while the load waited for that very server.

## Fix

A leader counts its large responses to each server until that server has echoed their flush, and defers further ones past 8 MiB
(`participant/response_window.go`). This covers every scan, large read, traversal and view, not only watches. A scan's size is known only afterwards, so
a running one counts as much as the previous page, and at least 256 KiB. After small pages, up to 32 large ones can therefore be in transit once.

A live query's pages had the same fault, and have a window of 4 MiB (`link/window.go`).

A prefix counts as 16 keys, and a slot lasts up to 5 s while its client has a load in progress. So waiting loads do not use up the server's request budget.

A limit on scans in flight at the session server was rejected: it cannot tell a page of 1 MB from one of a query's 1,024 small parts.

The cost is that large responses from one server to another get at most 8 MiB per round trip, divided among the executors.

## Tests

The simulator's `TestLargeResponsesDoNotFloodALink` covers prefixes, keys and live queries; 60 watchers had 63 MB in transit without the limit. `TestPrefixLoadsKeepTheirSlotsWhileTheirScansWait` is in `internal/protocol/watch`.
