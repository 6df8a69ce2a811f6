# The check of a function's result ran application code

- **Found by** a model-run test of [that check](python-deferred-functions.md).
- **How it showed.** In TypeScript, a getter that returns a new object filled the heap, a getter that throws failed the update, and an array with one element at index 400,000,000 blocked the event loop for over 10 s.
- **Cause.** `Object.values` calls getters, and `for...of` visits holes. Python likewise called `__iter__` and `values` of a container's subclass.
- **Fix.** TypeScript reads own data properties by their descriptors. Both clients use the iterators of the built-in types. A limit on the depth was not chosen, because getters would still run.
- **Cost.** A promise behind a getter is not found. A `Proxy` cannot be recognised in a browser, so its traps for keys, descriptors and the prototype still run. On shared cores, TypeScript's check took 59 to 118 ms for 100,000 objects, 20 to 50 ms for 100,000 numbers, and about 0.01 ms for one object.
- **Tests.** `completion.test.ts`, and `test_check_of_a_result_calls_no_method_of_a_subclass`.

**A fault of this fix,** found by a model-run test: the promises of zone.js have their tag in a getter, so they passed the check, and an update committed without their writes. The check now [looks for a `then` method](bluebird-promise-passed-the-result-check.md), and `completion.test.ts` has that case.

## A promise behind a getter (open)

An update that returns `{ get write() { return promise; } }` commits without that promise's later writes, which then throw `transaction_done`.

**The attempt** called each own getter, and ignored its exception. That can find the promise, but it has two regressions. A correct result with a lazy getter, which starts a promise only when it is read, was refused, and its work had begun.
A getter that returns a new object with the same getter was called a million times, until the experiment stopped it. The test that no getter runs failed too. It was undone.

**No exact rule exists.** Only running a getter shows its value, and then a promise that was already pending looks like one that the getter has just started. Node.js could track each promise that the function creates,
but a pending one may be unrelated to the transaction, such as a log's upload. `known_bugs.test.ts` has the expected failure.
