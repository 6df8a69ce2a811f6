# Watches did quadratic work on the event loop

A model-run test found it.

## How it showed

| | trigger | effect on real processes |
|---|---|---|
| 1 | The leader of 100,000 watched keys of one tag pauses for 1 s. | Each new leader became slow, and handed over. The elections did not end. |
| 2 | A client with 20,000 watches of the same 20 keys closes. | Its server stalled for 4.4 s, and hundreds of another client's commits failed. |
| 3 | A commit of 9,000 watched objects is undecided for 0.5 s, beside 3,000 watchers of other keys of the tag. | Their server stalled for seconds, and 758 to 2,653 of 3,000 commits failed. |
| 4 | A server restarts beside 800,000 watched keys. | The watchers of its shards got no frame for 10 s. |
| 5 | 7,000 short-lived clients read the same 70 keys. | The cost per client doubled, and views stalled for over 1 s. |

Rows 1 and 4 are [the leader's](watches-at-a-new-leader.md). This page is about the session server.

## Causes and fixes

| | cause | fix | afterwards, one run |
|---|---|---|---|
| 2 | A removal searched and shifted all subscribers of its key, and one iteration closed every watch. | A key with over 32 subscribers gets an index of them. A close ends the watch at once, and a tick removes about 1,500 subscriptions of closed watches and live queries. | No failure or election; the slowest commit took 71 ms. |
| 3 | A watcher's frontier compared each lock of a shard with each of its keys. A live range scanned all locks too. | The locks are sorted once per push, and a key, prefix or range visits only its own. | No failure; the slowest commit took 438 ms, with the pause of 500. |
| 5 | All subscribers of a key shared one run of a linear-probing table, and closed sessions stayed there. | Those after the first 16 go to a table of that key. After a close, each tick sweeps 2,048 slots until none is left. | 1.63 to 1.71 ms of CPU per client; the slowest view took 60 ms. |

Reading found the same shape in waits: an invalidation sorted and woke all waits for its key. They are now a list, of which a tick wakes 2,048.

**Not built.** An index for every key would cost a map per watched key. A list of each session's cache subscriptions would make a close exact, but costs every read a second entry and every invalidation a removal.

**Cost.** A closed watch counts towards the server's memory for watches until its subscriptions are removed, at 150,000 a second.

**What remains.** `CloseClient` still marks all of a client's watches in one iteration. The table of cache subscriptions still doubles in one step. Neither was measured by itself.

## Tests

The first two compare their thread's CPU time, because no test can count the steps of those searches.

- `TestRemovalOfASubscriberDoesNotDependOnTheOthersOfItsKey`, `TestFrontierDoesNotCostLocksTimesKeys` and `TestClosedClientIsUnsubscribedInBoundedSteps` in package `watch`
- `TestSubscribersOfOneKeyShareABoundedNumberOfSlots` and `TestSweepRemovesOnlyClosedSubscribersInBoundedSteps` in package `subscription`
- `TestWaitsForOneKeyAreWokenInOrderAndInBoundedSteps` in package `waits`
- the simulator's `TestClosedSessionsLeaveNoSubscriptionsOfPopularKeys`
