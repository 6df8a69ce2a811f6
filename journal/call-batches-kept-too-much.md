# The sequencer kept borrowed keys, and a batch could be 15 times its limit

**Found by** a model-run review of 65449ab. It saw no wrong result.

**Keys.** The worker copied a lock's grant with `CloneVT`, which shares strings with the front end's pooled buffer. The sequencer kept those keys after the buffer's release, and 912 of 10,060 were overwritten.
It now uses `wire.Copy`, which shares nothing. `TestGrantKeepsNoKeyOfABorrowedResponse` poisons the buffer.

**Batches.** A batch counted only the last put of each key, but with the change feed on its attempt lists every member's. 256 puts of 60 KiB on one key counted as 61 kB.
Overwritten puts now count while the feed is on, so that batch closes at 18 members (`TestBatchCountsTheOverwrittenPutsThatItLists`). Counting them always would shrink batches that send only one value.

**Cost.** With the feed on, a hot object of over 4 KiB gets fewer calls per round trip. It was not timed.
