# Concurrency inside one transaction function

## The problem

The TypeScript client was a port of Go's, whose functions are sequential: one undo log, with a savepoint per `nest`. Under `Promise.all`,
a failing `nest` undid whatever others had written since its savepoint. After `forEach(async ...)`, the commit had only the writes made so
far. The simulator and the audit never run this client, and its own tests awaited one call at a time.

## Nested functions

| option | verdict |
|---|---|
| Refuse a `nest` while another is open | Cannot tell a sibling from an inner one, because functions use the outer `tx`. |
| Queue every `nest` | An inner one on the outer `tx` deadlocks, and concurrent code outside any `nest` still loses its writes. |
| Concurrent overlays, merged at the end | Two that increment one object lose an update. |
| An overlay each, siblings in turn, and `AsyncLocalStorage` to attribute calls | Chosen. |

Browsers have no asynchronous context. There a call on the outer `tx` is attributed to the open `nest`. Writes are lost by a wrong guess only if
that `nest` fails, and then the transaction is refused. Node.js 20 installs promise hooks at the first `nest`; their cost was not measured.

## Work that is not awaited

Waiting for it would commit half of it whenever it throws, since nobody sees that error. So a function that returns with a call in progress
fails, and so does one that is used again before its commit is sent. The commit waits for one turn of the event loop, because a call that
has just ended has its continuation still queued.

That alone would refuse a correct program that catches the error of `Promise.all` while a second read is in flight. So a failed read reports
only once the others have ended. The first version counted those waiting failures as calls in progress, and refused exactly that program.
The loser of a `Promise.race` is still refused. Code that only waits for a timer cannot be seen.

Client CPU per 200-byte write, from `npm run bench` in three alternating runs on a loaded machine: 1.07, 0.90 and 1.22 ms before; 1.08, 1.25 and 1.35 ms after.

## The same kinds in Go

Goroutines that shared a `Tx` panicked, or committed after one `Nest` had undone another's write. A `TryLock` per call now fails the
transaction; a local `Get` took 155 to 188 ns before and 106 to 164 ns after. A goroutine whose calls all fall inside another's `Nest`, without
overlapping its calls, looks like part of it. `PutJSON` and `PutProto` did not record an encoding error as a refused write.
