# A watch scanned its prefixes one round trip at a time

**Found by** a model-run test of the documented limits.

**Showed as** a first frame after 86 s in Go and 92 s in TypeScript, for 10,000 prefixes and 2 ms between servers. Over HTTP the watch ended after 30 s as unavailable, if the prefixes were empty.

**Causes.** A load waited for each page. The gateway counted only pages with objects as progress.

**Fix.** A load scans one page of each of several prefixes at once. It starts with one, and doubles up to 64 while a round returns at most 1 MiB, so large prefixes are still read one at a time.
Package `txn` starts no goroutine, so the session and the gateway give it a function that does; the simulator's watchers stay sequential. Every page counts as progress.
The same watch now takes 3.8 to 4.7 s in all three clients.

| rejected without a trial | why |
|---|---|
| A scan request with several ranges | It would save more, but needs a new message, and the old path for older servers. |
| One scan of each shard, from its first prefix to its last | It reads objects that the client neither needs nor may have the right to. |

**Tests.** `TestLoadScansPrefixesConcurrentlyUnlessTheirPagesAreLarge`, `TestEmptyPageIsProgressOfALoad`, and "a load scans prefixes concurrently" in TypeScript.

**Cost.** Up to 64 requests of one watch are in flight, and as many large pages if those follow many small ones.
