# The check of a function's result ran application code

- **Found by** a model-run test of [that check](python-deferred-functions.md).
- **How it showed.** In TypeScript, a getter that returns a new object filled the heap, a getter that throws failed the update, and an array with one element at index 400,000,000 blocked the event loop for over 10 s.
- **Cause.** `Object.values` calls getters, and `for...of` visits holes. Python likewise called `__iter__` and `values` of a container's subclass.
- **Fix.** TypeScript reads own data properties by their descriptors. Both clients use the iterators of the built-in types. A limit on the depth was not chosen, because getters would still run.
- **Cost.** A promise behind a getter is not found. A `Proxy` cannot be recognised in a browser, so its traps for keys, descriptors and the prototype still run. On shared cores, TypeScript's check took 59 to 118 ms for 100,000 objects, 20 to 50 ms for 100,000 numbers, and about 0.01 ms for one object.
- **Tests.** `completion.test.ts`, and `test_check_of_a_result_calls_no_method_of_a_subclass`.

**A fault of this fix,** found by a model-run test: the promises of zone.js have their tag in a getter, so they passed the check, and an update committed without their writes. The check now [looks for a `then` method](bluebird-promise-passed-the-result-check.md), and `completion.test.ts` has that case.
