# A second header with another order was imported as a row

**Found by** an independent test of import.

**Showed as** exit status 0 for two concatenated CSV files with swapped columns. The second header became an object, and later rows had
latitude and longitude exchanged.

**Cause.** Only an identical header was recognized.

**Fix.** A row that has the key column's name, and mostly names of columns, ends the import with an error. Following the new header was the
other option, but flags and types are bound to the first. A quoted cell under an unquoted header never matches, so an export of an object
with the key `key` and the value `value` still imports. A second header that shares only the key's name is not recognized.

**Test.** `TestHeaderWithOtherColumnsEndsTheImport` in `internal/admin/importer`.
