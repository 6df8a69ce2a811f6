# One reader could take all export slots

A review of the first release noted it.

**Cause.** A server counted exports without their principals. Their recorded changes also shared 256 MiB, and the pin that crossed that limit was closed, whoever had used the memory.

**Fix.** The session server names the principal in each step. One that is no administrator gets four of the eight slots. At the memory limit, the snapshot with the most changes ends.

**Test.** `TestOneReaderCannotTakeAllExportSlots` and `TestLargestSnapshotEndsAtTheMemoryLimit`.
