# While a TypeScript nest is open, its parent cannot be used

## Problem

`nest` let concurrent code keep using the outer transaction. That is concurrency control inside one transaction: a queue of nests, reads that waited up to 1 s for an
overlay, and a history of the reads that had missed one. It attributed each call by `AsyncLocalStorage` or, in browsers, by the function's arity. After
[three](typescript-concurrent-nest.md) [rounds](typescript-slow-inner-nest.md) of [fixes](typescript-queued-nest.md), it still lost a write, and refused eight kinds of correct programs.

## Options

| option | verdict |
|---|---|
| Track more reads | Whether a put derives from a read is not observable, so every rule is wrong for some program. |
| Queue concurrent nests, and forbid only other calls | A nest that is called through the outer handle from inside a nest would wait for itself, and only the asynchronous context can tell that from a sibling. |
| Any use of the parent fails the transaction | Chosen. The handle is the only scope, and a wrong program fails at its first overlap, whatever the timing. `scope.ts`, `writeset.ts` and `handle.ts` shrink from 893 lines to 514. |

The cost: nests cannot run under `Promise.all`, and a nested function must use its argument. They ran one at a time before, so a loop is as fast.

## Two cases that the rule alone does not cover

- **A late handler of a failed nest.** The function throws while a read is pending, and that read's `catch` later writes through the outer handle. The browser build committed the write.
  Now a failed child stays open until its reads have ended and their handlers have run, so the write meets the rule. A handler that first waits for a timer cannot be told from outer code.
- **A caught `Promise.all` of absent reads.** The first failure ends it, the function returns, and the handler of another failure then found the transaction done. No order of reporting helps, since any of the failures may be the one
  that ends the function. So a function that returns while held failures are being reported waits for the other handlers. It must still have awaited its own reads.

Both failed on the former client, in `test/nest_cases.ts`, which runs under both builds.
