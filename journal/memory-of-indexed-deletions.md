# A commit holds the old contents of all its indexed objects

**Open.** Found by reading, after validations had been changed to keep only headers.

**How it shows.** In simulation, the deletion of 64 indexed objects of 1 MB grows the heap by 61 MB while its vote is open. Without an index it grows by 0.1 MB.
A commit may have 10,000 writes, and no budget counts these bytes.

**Cause.** `loadPart` loads every indexed body at once for `checkEntries`, and the lock table keeps them until the decision.

**No fix was tried.** The leader could derive each object's entries as it is loaded, and drop the content.

**Test.** `TestDeletionOfLargeObjectsKeepsBoundedContent`, expected to fail for indexed objects.
