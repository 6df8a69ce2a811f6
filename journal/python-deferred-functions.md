# Python reported an `async def` as done

## How it showed

A model-run test passed an `async def` to `consume`, which acknowledged 20 transactions that no handler saw, and to `update`, which returned with nothing written.

## Cause

Calling such a function only creates a coroutine, and the client took any return for completion.

## Fix

An awaitable, a generator, a `map` or a `Future` as the result, or in a list that is the result, raises `TypeError` before the commit or the acknowledgement. The result is checked, not the function, so a lambda around one is caught too.
A view may still return a generator. Other iterators pass, because a handler may well return a database cursor.

TypeScript had the same mistake with a generator function, and with a handler that returns `batch.map(async ...)`. Both now throw `invalid`.

## Test

`test_function_that_defers_its_work_is_refused`, and "a function that defers its work" in TypeScript's `changes.test.ts`.
