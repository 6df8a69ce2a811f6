# The public API and the TypeScript client

## Conditional commits

A gateway could translate a request straight into a wire commit, and would then need its own copy of the rules for
retries, stale refusals and recovery. Instead it runs a transaction function: read what the conditions name, compare,
apply. A failed condition is then validated like any function's error (S8), and a condition on a scan or a counter is a few lines. The
price is a read round when the object is not in the gateway's cache.

## A lost response

A caller that loses the response has never seen an attempt ID, so it needs a handle of its own.

| option | verdict |
|---|---|
| The caller obtains an attempt ID first | Not built. It costs a round trip, the gateway could not retry under that ID, and a proxy that repeats a request would break S3. |
| Idempotency key, and send again | Built, but not enough: an error on the second try says nothing about a first that is still in the network. |
| `Resolve` of the key writes a cancellation if there is no record | Chosen as well. The answer is final. The Go and TypeScript clients honour the cancellation. |

The gateway never acknowledges an outcome, so each HTTP commit's outcome stays on disk for the retention period.
A pending outcome has the code `unknown`, because proxies and gRPC clients may retry `unavailable` by themselves.
Connect's JSON codec ignores unknown fields, which would make a commit with a misspelled `conditions` unconditional; ours refuses them.

## The TypeScript client speaks the wire protocol

A client on the public schema would need invalidations, reservations, validation and client-made attempt IDs added to that schema,
and a translation of each. A WebSocket that relays the wire messages needs none of that, and the server checks it as it checks a Go client. The
price is that `clients/typescript` is a port of `internal/txn`. That was paid at once: a fix to the validation of speculative
reads had to be ported within the hour. Not ported: refreshes by vector clock, and the direct route to a hot object's leader.

## The worst gap: compression

The first timings showed a 1 MB read at 6 ms in Go, and at 61 and 56 ms over gRPC and HTTP. Clients offer gzip unasked and
Connect accepts. Three alternating runs over gRPC, with random base32 text:

| responses | median ms | server CPU ms |
|---|---|---|
| standard gzip | 56.7, 46.9, 57.9 | 48, 46, 53 |
| klauspost's gzip, level 1 | 9.0, 8.8, 9.1 | 10, 10, 10 |
| not compressed (chosen) | 9.3, 8.1, 8.5 | 11, 10, 9 |

Level 1 looks free, but this text has no repeats, so it probably stored the blocks; it was not measured on compressible data.
Without compression the time does not depend on the data.

What remains: a command takes 16 ms, and `qgraph version` 17, with no package's initialization above 1.2 ms. A 1 MB write is slower from the Go
and TypeScript clients (20 ms) than through gRPC (11 ms), for a reason that was not found.
