# Four small wrong answers of the HTTP API

Independent tests of the connectors and of applications found these.

**Causes.**

- A scan set `nextAfter` whenever its page was full.
- The objects that a validation returned for a rerun were added to those of the first run, so a scan of 38 MiB could exceed 64 MiB.
- A watch's request was limited to 1 MiB, although the manual allows 10,000 keys and 32 MiB.
- `Resolve` by key commits a cancellation. If that was pending at the timeout, the error had no code and became `internal`.

**Fix.** A scan reads one object more than its page; a scan condition still covers only the page. Objects returned by a validation or a lock count only towards the server's total.
Watch requests may have 32 MiB, and share a budget of their own, since a WebSocket sends one before it has authenticated. A pending attempt outside `Commit` and `Call` is `deadline_exceeded` or `unavailable`.

**Test.** `TestPublicAPI` (scan and traverse, large watch request), `TestRefreshedObjectsDoNotCountTowardsTheReadLimit` and `TestPendingCancellationOfAKeyHasADocumentedCode`.
