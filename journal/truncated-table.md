# A truncated table ended its server

**Found by** an independent test of recovery. A table file of a running server lost its second half, and the next read ended the process with "EOF".

**Cause.** Pebble passes on the error of a short read, which the store took for a failed disk and not for damage.

**Fix.** A read past the end of a table is corruption, so the table is isolated and its replicas are repaired, as for a damaged footer.
The same search showed that the scrubber took a live table whose file was missing for one that a compaction had deleted. It now isolates that too. Neither costs anything.

**Tests.** `TestTableThatIsTruncatedWhileOpenIsIsolated`, `TestScrubIsolatesATableWhoseFileIsMissing`.
