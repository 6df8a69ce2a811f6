# Repeated requests for a snapshot page exhausted memory

An independent test of the limits asked 2,000 times, in one frame, for a page with one object of 1 MB. A server of 256 MiB grew to 1.9 GiB in the first release, and still to 550 MiB later.

**Cause.** The last page, and the pages of changes, are in memory, so no read of the storage paced them, and they were outside the work budget.

**Fix.** A snapshot gets 8 MiB of such pages per 100 ms on each server, and then `CODE_RETRY`, which its client repeats.

**Test.** `TestRepeatedSnapshotPagesAreThrottled`.
