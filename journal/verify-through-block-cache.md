# `verify` passed on a destroyed table

**Found by** an independent test of the data tools. After one `verify`, a quarter of a table was overwritten with zeros. A second `verify` passed, and the damage showed only after a restart.

**Cause.** The digest reads through Pebble's block cache, which the first run had filled. Pebble has no iterator option that bypasses it.

**Fix.** Before it hashes a replica, the digest reads that replica's keys from each table file with the scrubber's uncached reader, one file per scheduled step.
Damage is isolated and repaired as usual, and `verify` reports it. The operating system's page cache still serves both readers.

**Cost.** `verify` reads and decompresses each replica twice.

**Tests.** `TestFileChecksFindDamageBehindTheBlockCache`, `TestDigestReportsDamageThatCachesHide`.
