# A condition did not cover the end of its page

## How it showed

A model-run test committed stale reads over HTTP and in Python, with no fault. A scan's last page was exactly full, and an insert after it failed no condition. A `keys_only` query's last object moved
between two pages, so a view listed it twice, and an update missed an insert.

## Cause

A page's version digested its objects, but the answer also says where the next page starts, or that there is none.

## Fix

The version of a full page also covers `nextAfter` or the cursor, and a scan's condition reads one object ahead, as the scan does. A change of that object makes the server retry, but fails no condition.

A page that is not full keeps its version, for which the old check was exact. So during a rolling upgrade only conditions on full pages fail between an old and a new server, and none of those holds wrongly. A new
prefix for all versions would have failed every page. Two old servers still have the bug between them. [Most queries](upgrade-failed-conditions-on-full-pages.md) no longer fail.

Counts and sums are compared by value. A traversal's objects, absent ones included, determine it, its truncation too.

## Test

`testConditionCoversEndOfPage` in the gateway. `TestConditionalTransactionsAreSerializable` commits writes between the requests of seeded programs, and compares each result with the sequential model. With the old digest
it failed in 3 of 10 Python seeds.
