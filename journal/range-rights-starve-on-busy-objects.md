# A user with a range right starved on a busy object

A model-run test found it.

## How it showed

An object in the user's range gets 400 writes or adds a second. With a prefix right, each of these takes 10 to 30 ms. With a range right, each ran until its deadline.

1. A view reads its counter.
2. A view reads an object, and then queries a range that objects keep leaving.
3. An update reads it, and writes another object.
4. Any transaction reads the counter of an object whose body is busy. This one came from reading the code for the others.

## Causes and fixes

| | cause | fix |
|---|---|---|
| 1 | `hideRefresh` discarded a refresh with any hidden item, and took every counter as hidden. | The set always has the body of a counter, because the check of claims adds it. So a counter is kept unless that body is hidden. |
| 2 | The same, for a body that had left. One that had left before the validation was refused even earlier. | The refresh goes on without such objects, and lists them in `removed_keys`. The client drops their copies. |
| 3 | Reads under a range got no advisory lock. | The front end reads those objects at the request, and locks the visible ones. |
| 4 | The bodies were read before the counters and validated after them, and a change refused the read. | A change starts a refresh of bodies and counters, which finds one instant for both. |

**The first idea was not enough:** to drop only the hidden items of a refresh. The client would keep its old copy of an object that has left, as a member of a consistent set. So it must be told.
A released client would ignore that field, and so a request has to state `accepts_removed_keys`. Released clients get fixes 1, 3 and 4.

## What must not leak

- `removed_keys` has only keys of the request, sorted. It says what a denial would. A claim of a version that does not exist yet is removed like a hidden one.
- An object can leave while the lock request waits. So the lock ignores the claimed versions, and its grant has no copy of any such object and follows none of its references. It lists all of them as stale, and the client reads them under the lock.
- The lock follows no redirect of such an object, because the grant names its shards.
- What remains is time: a user can delay the writers of an object that has left since the request, for one lease, and sees how long the wait was.

## Cost

A lock request with such reads takes one more round trip between servers. The holder then reads them, and the commit checks them again, so its turn is about two round trips longer than with a prefix right.
Sessions without ranges do no more work.

## Tests

`TestViewWithARangeRightReadsABusyCounter`, `TestViewWithARangeRightQueriesARangeThatObjectsKeepLeaving`, `TestUpdateWithARangeRightCommitsBesideABusyObject` and `TestRangeRightReadsTheCounterOfABusyObject`
fail without the fixes. `TestRangeRightsUnderTransfers` now also sends lock requests, counters and refreshes that accept removals, and still catches its four planted leaks.
