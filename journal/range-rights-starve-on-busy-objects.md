# A user with a range right starves on a busy object (open)

A model-run test found it.

## How it shows

An object in the user's range gets 400 writes or adds a second, and stays in the range. With a prefix right, both of these take 10 to 30 ms.

1. A view that reads its counter reruns until its deadline. So does a view that queries a range that objects keep leaving.
2. An update that reads it, and writes another object, reruns until its deadline.

## Cause

Both are from reading the code.

1. `hideRefresh` discards a refresh that has any hidden item, and `AllowsItem` takes every counter as hidden.
2. `removeConditionalReads` gives such reads no advisory lock.

## Next idea

1. Keep a refreshed counter if its body is visible in the same refresh, and drop only the hidden items of a refresh.
2. Lock an object that is visible at the grant. The wait for a lock must not reveal a hidden object.

## Test

These simulator tests are expected to fail. Each first passes with unlimited rights. The range that objects keep leaving has no test of its own.

1. `TestViewWithARangeRightReadsABusyCounter`
2. `TestUpdateWithARangeRightCommitsBesideABusyObject`
