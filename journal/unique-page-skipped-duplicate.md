# Pages of a unique index skipped a temporary duplicate

**Found by** an independent test of the clients.

**Showed as** pages without `s/b`, in an update that had given `s/a` the unique value of `s/b` during a swap.

**Cause.** A cursor had only the last sort key, which duplicates in a unique index share.

**Fix.** If the transaction has written objects of a unique index, the cursor also has the last object's key. The next page scans and validates
that sort key again, and drops its entries up to that object. Other cursors are unchanged.

**Cost.** Such a page validates one more entry, and a count with such a cursor transfers the entries to the front end.

**Test.** `TestPagesIncludeDuplicatesInUniqueIndex` in `internal/protocol/query`.
