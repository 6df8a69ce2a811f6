# An import of an export kept later counters

**Found by** an independent test of the operator's tools.

**Showed as** a counter that was 0 in the export, and still had its later value after the import.

**Cause.** An export left out `counters` if all were 0, and a row without that field keeps the object's counters.

**Fix.** Every exported line has `counters`, if only as `{}`. Writing it only for objects with stored counters would have changed fewer lines, but an
object that got its first counter after the export would still keep it.

**Cost.** 14 bytes per line, and a program that compares whole lines sees the new member.

**Test.** `TestImportExportBackupAndRestore` in `test/e2e`.
