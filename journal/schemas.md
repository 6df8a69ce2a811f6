# Schemas

## Problem

`qgraph put shipment/bad '{"weightKg": "heavy", '` succeeded under three JSON indexes, and reached billing. Every write after some instant had to be valid, through any interface and any server, and
a schema must not let one value stop a server.

## Where a value is checked

| option | verdict |
|---|---|
| In the clients | Three implementations, and HTTP and old clients would bypass it. |
| At the object's leader | It holds locks meanwhile, hot objects would pay in series, and it sees only the result of a batch. |
| At the front end, with schemas as metadata | A server that is cut off from a change of the metadata keeps committing with the old one. |
| At the front end, with schemas in the catalog of indexes | Chosen. Each shard already refuses a `Prepare` of another catalog version, so no new message, log entry or rule for failovers was needed. |

The check precedes the plan of moves, so it sees only what the client wrote, and an invalid old object can still move. The catalog can change between the check and the `Prepare`, above all
when a stale front end learns of it from a refusal and starts a second run. So the commit remembers the version of the schemas that it has passed.

A schema as an index without entries would have reused more code. But a replaced index stays enforced until its successor is built, and a failed one is not enforced at all. A migration needs the opposite of both.

## Bounding the time

`santhosh-tekuri/jsonschema` cannot be interrupted. Two branches of `oneOf` that refer to the root take 2^60 steps on a value of 120 bytes, and `1e999999999` becomes an exact fraction.

| option | verdict |
|---|---|
| A timeout | The goroutine would run on, and servers would disagree on what is valid. |
| Refuse recursion, and bound the schema's expanded size | Still size × value: 1,000 subschemas on 500,000 elements. |
| Count the steps for this value first | Chosen. The walk covers every branch that the library could take, and stops at the budget. |

`go test ./internal/base/schema -bench .` runs five costly shapes just below the limit of a million steps. On a shared AMD EPYC they took 0.12 to 0.31 s, and allocated up to 149 MB. An ordinary shipment has 41 steps, and took 14 µs.

A check of up to 1,000 steps stays on the event loop. Handing every commit to a worker was not measured; it would add two wake-ups to each cycle of a hot object.

## Faults on the way

- The library's default loader reads files, so it is replaced.
- The schema that checks documents was first compiled with the counting engine for patterns. It kept that engine for `format: regex`, so all documents shared one budget, and later ones were refused.
