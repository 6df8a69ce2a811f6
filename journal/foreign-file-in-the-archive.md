# One foreign file stopped the continuous backup and every restore

**Found by** an independent test of the operator's tools, by reading.

**Showed as** "which this release has not written", for `lost+found` or the partial file of a copying tool in one of the archive's directories.

**Cause.** The check that refuses a later format refused every unknown name.

**Fix.** It refuses only names that start with a cursor and end with a format version. Other files are ignored, and never deleted. There is no cost.

**Test.** `TestForeignFilesAreIgnoredUnlessTheyHaveANewerFormat` in `internal/admin/archive`.
