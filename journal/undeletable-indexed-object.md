# An object with many index entries could not be deleted

**Found by** an independent test of the new features, by reading.

**Showed as** `ErrTooLarge` for the deletion of one object, whose entries in several reference indexes exceeded the 32 MiB that a transaction may change.

**Cause.** Only each index's entries were limited. Later builds, or several writes, could add up to more.

**Fix.** The 32 MiB also bound one object's entries in all indexes. A write that adds an entry past that is refused, and a build fails and names the object.

**Cost.** A write that adds an entry projects its object again, if at least two reference indexes cover it.

**Test.** `TestObjectWithManyEntriesStaysDeletable` in `internal/testing/sim`.
