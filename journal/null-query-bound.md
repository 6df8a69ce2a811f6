# A missing bound was taken for the value null

## How it showed

A model-run test passed optional bounds on in Python. `end=None` returned nothing, and `start=None` added the objects without a date to those due before a cutoff, so a purge would have deleted them.

## Cause

Null is the lowest value of an index, and every client encoded it as one: also `null` in HTTP and TypeScript, and a nil `*time.Time` in Go.

## Fix

Python omits a field that is `None`, and Go a bound that encodes as null, as both already did for other missing arguments. HTTP, gRPC and TypeScript refuse it, because there a program may have meant the value, and
must not silently get other results. `equal` still selects null. Go's `json.RawMessage("null")` and `qgraph scan --start null` still name the value.

Python also refuses `None` as a delta, which added 0, and as a depth.

## Test

`test_none_is_no_bound`, `testNullBoundIsRefused`, `TestNilPointerIsNoBound`, and TypeScript's `indexes.test.ts`.
