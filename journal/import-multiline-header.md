# A line end in a header name lost half of the name

**Found by** an independent test of import.

**Showed as** the member `weight"` for the header `"Gross⏎weight",id`, as Excel writes a wrapped cell, with exit status 0.

**Cause.** The search for the header parsed single lines, so it took the first line for a title.

**Fix.** It parses the whole record that starts at each line.

**Test.** `TestHeaderNameMayHaveALineEnd` in `internal/admin/importer`.
