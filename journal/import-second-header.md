# A second header with another order was imported as a row

**Found by** an independent test of import.

**Showed as** exit status 0 for two concatenated CSV files with swapped columns. The second header became an object, and later rows had
latitude and longitude exchanged.

**Cause.** Only an identical header was recognized.

**Fix.** A row that has the key column's name and another column's, and one of those names in the key's column, ends the import with an error. Following the new header
was the other option, but flags and types are bound to the first. The rows of an export never match, so an object with the key `value` and the value `key` still imports.

The first rule wanted most cells to be names, and exempted quoted cells. An independent test showed that it missed R's header after pandas', and one
with half its names new, and that it refused the ordinary row `1,id,name`. A second header that shares only the key's name is still not recognized.

**Test.** `TestHeaderWithOtherColumnsEndsTheImport` in `internal/admin/importer`.
