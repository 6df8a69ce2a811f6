# An edited CSV export imported with wrapped values

**Found by** an independent test of the operator's tools.

**Showed as** `{"value":"V","escaped_cells":""}` in place of each value `V`, and exit status 0, once the file had a trailing delimiter, another last column or reordered columns.

**Cause.** Only the last column was recognized as `escaped_cells`. Elsewhere it was a data field.

**Fix.** It is recognized in any position and any case, as the other columns are.

**Test.** `TestEscapedCellsColumnWorksAtAnyPosition` in `internal/admin/importer`.
