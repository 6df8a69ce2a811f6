# A commit held the old contents of all its indexed objects

**Found by** reading, after validations had been changed to keep only headers.

**Showed as**, in simulation, a heap that grew by 61 MB while the vote for the deletion of 64 indexed objects of 1 MB was open. A commit may have 10,000 writes, and no budget counts these bytes.

**Cause.** `loadPart` loaded every indexed body at once for `checkEntries`, and the lock table kept them until the decision.

**Fix.** Past 1 MiB per request, the leader checks a write's entries as its old body is loaded, and keeps only the result and the header. The heap now grows by 1.2 MB.

**Cost.** A refusal for wrong entries lacks the bodies that were not kept, so the front end reads them.

**Tests.** `TestDeletionOfLargeObjectsKeepsBoundedContent`, and `TestBlindWritesOfLargeObjectsChangeTheirEntries` for the check itself.
