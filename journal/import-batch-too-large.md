# An import failed for good on valid rows

**Found by** an independent test of the operator's tools.

**Showed as** "the transaction changes at least 33564950 bytes of index entries", also on every rerun.

**Cause.** A batch was bounded by its input. Index entries and the bodies of moved objects count too, and only the servers know their sizes.

**Fix.** `import` and `restore` halve a batch that is too large.

**Test.** `TestImportSplitsABatchWithTooManyIndexEntries` in `test/e2e`.
