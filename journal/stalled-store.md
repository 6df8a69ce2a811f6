# A server with a stalled store kept leading

**Found by** independent tests of storage faults and of recovery. With 3 s per disk read, reads of one server's shards timed out for as long as the fault lasted.
With a stalled checkpoint, its shards refused all writes. `status` showed it as ready in both cases.

**Cause.** The health score had only the log's sync, the network and the event loop. Both faults leave those fast.

**Fix.** The score also has the age of the oldest running read of a table file beyond 400 ms, and the time beyond 3 s for which the storage has been too full to take writes.
Reads are timed at the file, so a long scan or a queue of healthy reads does not count. Pings carry the value, so a server is slow only if most of its peers are not.

The first test of the stalled checkpoint failed with this fix, and showed a second bug. A cache counted as full only if the running checkpoint had frozen some item.
Behind a stalled checkpoint of none, the cache of a 64 MiB server passed 100 MB. It is now full during any checkpoint.

**Cost.** Two atomic additions per read of a file. A server whose reads stall only while it leads gets its shards back after 3 to 48 s, and then delays their reads for about a second again.

**Test.** `TestServerWithAStalledStoreHandsOverLeadership`.
