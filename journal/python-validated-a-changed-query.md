# Python validated a query with arguments that had changed since

## How it showed

A model-run test passed a list as `equal`, changed it in place, and queried again. Two updates booked one slot.

## Cause

A condition kept the caller's list, which was encoded again at the commit. A watch did the same at each reconnect.

## Fix

`query`, `count`, `sum` and `watch` copy their fields through JSON first, and send and validate that copy.

## Test

`test_query_is_validated_as_it_was_sent`.
