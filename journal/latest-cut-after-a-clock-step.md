# `--as-of latest` ignored the newest changes after the clock was set back

**Found by** an independent test of the operator's tools, by reading. It was then shown on the archive's files, not with a running writer.

**Cause.** The latest cut was the one with the highest time on the writer's clock.

**Fix.** It is the one with the highest cursor. An explicit time still means the writer's clock.

**Test.** `TestLatestIsTheLastCutAfterTheClockWasSetBack` in `internal/admin/archive`.
