# A backlog of copied changes was read slowly

**Found by** a model-run test of storage and membership.

**Showed as** a feed that was read 8 to 340 times more slowly, once a server that had copied its replicas led them.

**Cause.** Copies arrive a few shards at a time, so each of their segments has a long period of few shards. A page loaded the whole run of every
shard that overlapped its time. Together those exceeded the run cache, so the next page loaded them again.

| option | result |
|---|---|
| Mark segments of copies, and seek by time in them | Not built. Stored segments have no mark, and a follower that catches up from the log writes the same shape without copies. Each shard would also be read up to twice the page before the page's end is known. |
| **Merge the runs by time wherever segments overlap** | **Chosen.** The headers show the overlap, so no format changes. A heap has a cursor per run, and each reads about as much as the page needs of it. |

A cursor learns the time of its next block only by reading it, so with large changes a page would still read one of every shard. The cache therefore remembers that time. At first it never
dropped those bounds, which the simulator's check for leaks reported.

**Test.** `TestBacklogOfCopiedChangesIsReadInProportionToItsSize` counts the scanned bytes. They were 130 times those of the pages with changes of 1 KiB, and 184 times with 32 KiB. The limits are now 5 and 8.

**Result.** Five servers with `--memory 256MiB` and 1 GiB of changes, on four cores of a busy machine, alternately. Transactions a second, before and after one disk is replaced:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| without the fix | 4,517, 324 | 4,897, 423 | 4,375, 284 |
| with it | 4,228, 3,942 | 4,501, 4,969 | 4,412, 3,804 |

**Cost.** Merged pages do not use the cache of parsed runs, so each partition of a consumer parses those blocks itself. That was not measured.
