# Python reported an `async def` as done

## How it showed

A model-run test passed an `async def` to `consume`, which acknowledged 20 transactions that no handler saw, and to `update`, which returned with nothing written.

## Cause

Calling such a function only creates a coroutine, and the client took any return for completion.

## Fix

An awaitable, a generator, a `map` or a `Future` as the result, or anywhere in its nested built-in containers, raises `TypeError` before the commit or the acknowledgement. The result is checked, not the function, so a lambda around one is caught too.
A view may still return a generator. Other iterators pass, because a handler may well return a database cursor.

TypeScript had the same mistake with a generator function, and with a handler that returns `batch.map(async ...)`. Both now throw `invalid`.

A second model-run test found that only one level of a list was checked. A dict of futures, a set or a nested list of coroutines, and the result of `map_async` still passed, while a list of finished futures was refused.
Now a future passes if it has succeeded. In TypeScript, `update` committed half its writes if its body returned `keys.map(async ...)` or gave `nest` a generator; both now have the handler's check, which also walks arrays, sets, maps and plain objects.

The walk's cost grows with the result. On a shared machine, Python's check took 3 microseconds for `None`, 2.7 ms instead of 2.3 for 100,000 strings, and 60 ms instead of 2 for 100,000 dicts. TypeScript's took 16 ms for 100,000 objects, and skips views.

## Test

`test_function_that_defers_its_work_is_refused`, and "a function that defers its work" in TypeScript's `changes.test.ts`.
