# Bounding what one request costs

Six faults had one cause: a limit counted what the client sent, and not what the server did because of it. The
simulator charges no time for CPU and used objects of a few bytes, and the audit used a few thousand small
objects, so neither could see them. The figures are single runs of the named tests, on a shared machine.

| fault | test | 141b739 | now |
|---|---|---|---|
| A scan's page copied every dirty item | `TestShortScansOfManyNewObjectsDelayNothing` | the median scan times out at 2 s | 2.4 ms with an update; 131 ms at most |
| Every scanned shard kept 32,768 keys | `TestMemoryStaysWithinItsLimitAfterScans`, 32 shards | 297 MiB | 106 MiB |
| Outcome records expired 4,096 per 1.7 s | `TestExpiryMatchesRateOfUnacknowledgedCommits` | 50,000 more every 30 s | level |
| Adds and reference edits logged stored data without a limit | `test/e2e/size_limits_test.go` | committed | `ErrTooLarge` |
| A request with too many elements closed the connection | the same | retried for 60 s | `ErrTooLarge` at once |
| Readers queued for a written object | `TestReadersOfAWrittenObjectDoNotQueue` | 14 to 17% commit | all |

## Scans

| option | verdict |
|---|---|
| Copy references and filter off the event loop | Still linear in the dirty items per page. Used for transfers and exports, which read everything anyway. |
| Keep all dirty keys ordered | Every write on every replica would pay for a tree. |
| Order them when a page is first read, 1,024 per turn of the loop | Chosen. Only scanned shards' leaders pay. |

The budget for large reads became one for all expensive requests: scans, and validations and `Prepare`s of 256
items or more. Validating ranges was quadratic (ranges times changes, and ranges times locks), and is now one pass.
One `Prepare` is still evaluated in one turn, in time linear in its size, because its locks are taken together.

## Rewritten bytes

| option | verdict |
|---|---|
| Log counter deltas instead of whole sets | Followers would have to read the stored set before applying. The 105 MB would still be rewritten. |
| A limit per shard only | 2,500 objects on 1,024 shards pass it. |
| Give each shard an equal share | Refuses one large object among many small ones. |
| Ask the leaders for the sizes first, if the worst case exceeds the limit | Chosen. It costs one round, above 16 edited objects or 230 adds. No client changes. |

Other transactions can create counters between a vote and its commit entry. Up to 230 adds that cannot exceed the
limit. A wider vote and the creation of a counter on its objects exclude each other. Frames between servers may have
1 GiB, above the largest entry that 141b739 could log (730 MB).

Left: an `Add` loads its object's whole body to learn that it exists, so 10,000 adds on 1 MiB objects pin that much.

## Readers of a hot object

Three things made readers queue for ever: a blocked *read* counted as a conflict, joining the queue counted as
another, and nothing counted against. Now only conflicts on keys that the transaction writes count, and a turn that
ends without a write cancels four. At zero the queue dissolves. A server cannot know at a read whether the transaction will write,
so a reader can still wait in a queue that consists mostly of writers.
