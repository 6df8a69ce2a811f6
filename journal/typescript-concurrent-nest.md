# A concurrent `modifyJson` erased the write of a `nest`

**Found by** an independent test of the clients.

**Symptom.** In `Promise.all([tx.nest(loadShipment), assignDriver(tx)])`, both steps called `modifyJson` on one truck. In Node.js the
transaction committed without the nest's change of the truck. In Chromium it often failed with `transaction_done`.

**Cause.** The outer call computed its content without the open nest's overlay, and that content then replaced the overlay's too. An outer
`getJson` followed by `putJson` did the same. In a browser the outer calls are attributed to the nest, so they looked like work that it had not awaited.

**Fix.**

| outer operation on a key whose body an open nest has changed | outcome |
|---|---|
| a read of the object, a scan or `modifyJson` | Waits until the nest ends, for up to 1 s, since the nest may be waiting for it. The waiters resume one at a time, before the next nest. |
| a read after that timeout, and later a put | `invalid`, unless the nest fails. |
| `modifyJson` after that timeout | Includes the nest's change. `invalid` if the nest fails. |
| a put without a read, `delete`, `add`, `addRef`, `removeRef`, `setGroup` | Applies to both write sets, as before. |

In a browser, the outer calls during a nest whose function declares its argument have a scope of their own. It shares the nest's writes, and
the nest is merged once those calls have ended. A function without the argument cannot be told from concurrent code, so that case may still fail with `transaction_done`.

**First attempt.** Only `modifyJson` waited, without a timeout, and a put after a read was refused. A second independent test found four faults:
an inner nest's keys were forgotten when it returned; any later read disabled the refusal; a nest that awaited an outer `not_found` deadlocked,
because that error waited for the `modifyJson`; and correct programs of 141b739 were refused.

**Rejected.** Making every read wait without a timeout would deadlock a nest that awaits an outer read. Attributing a browser's calls to the outer scope would
hide a nested function's own writes from it if it uses both objects.

**Test.** `clients/typescript/test/concurrent_nests.test.ts` compares each pair of six write operations, in both orders, at two depths and in both builds, with their sequential outcome.
It also runs 300 seeded programs of concurrent steps and nests to depth 3, some of which throw.

**Cost.** A nest that changes a key and awaits an outer read of it takes 1 s longer. The client cannot tell that nest from a slow one, so the two
refusals also apply beside a nest that is merely slow, even if the put's value does not derive from the read. The speed was not measured.
`clients/typescript/test/known_bugs.test.ts` has expected failures for these and for the function without the argument.
