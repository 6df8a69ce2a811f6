# Watches do quadratic work on the event loop (open)

A model-run test found it.

## How it shows

| | trigger | effect on real processes |
|---|---|---|
| 1 | The leader of 100,000 watched keys of one tag pauses for 1 s. | Each new leader becomes slow, and hands over. The elections do not end. |
| 2 | A client with 20,000 watches of the same 20 keys closes. | Its server stalls for 4.4 s. |
| 3 | A commit of 9,000 watched objects is undecided for 0.5 s, beside 3,000 watchers of other keys of the tag. | Their server stalls for seconds. |
| 4 | A server restarts beside 800,000 watched keys. | The watchers of its shards get no frame for 10 s. |
| 5 | 7,000 short-lived clients read the same 70 keys. | Each read gets slower, and views stall for over 1 s. |

A sixth place, the scan of all targets when a stream leaves a shard, was removed by `streamTable`.

## Cause

1. `answerQuestions` answers about 450 questions per tick, and `dropQuestions` then looks up every remaining one.
2. `targetTable.remove` searches and shifts a slice of all subscribers of a key, and `CloseClient` closes every watch in one iteration.
3. `findFrontier` calls `part.covers`, a linear search, for each lock of the shard, each time it serves a watcher.
4. This one is linear, but slow: `storageReadCost` allows about 100 reads per tick, even on an idle disk, and a watcher waits for all its keys.
5. `subscription.Table.Subscribe` visits all subscribers of a key, and `CloseSession` leaves a session's entries there.

## Next idea

1. Drop only the visited prefix. With that trial patch, the elections ended within 4 s.
2. Remove a subscriber in constant time, and pace closes as opens are.
3. Look up the watcher's keys among the locks, as `findKeyLocks` does for live queries.
4. Limit the reads in progress, instead of those per tick.
5. Remove the subscriptions of a closed session.

## Test

All are expected to fail. The last is in the simulator, and the others in package `watch`. Tests 2 and 3 compare their thread's CPU time, because no test can count the steps of
those searches. Their ratios were 100 or more, where 10 and 20 are allowed.

1. `TestTickInspectsABoundedNumberOfQuestions`
2. `TestRemovalOfASubscriberDoesNotDependOnTheOthersOfItsKey`
3. `TestFrontierDoesNotCostLocksTimesKeys`
4. `TestLeaderWithAColdCacheAnswersAsFastAsItsDiskAllows`
5. `TestClosedSessionsLeaveNoSubscriptionsOfPopularKeys`
