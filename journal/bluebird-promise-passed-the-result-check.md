# A promise of Bluebird passed the check of a result

**Found by** a model-run test of [the fix for zone.js](result-check-ran-getters.md), which held with zone.js loaded before or after the client, with a subclass, and with a promise of another realm.

**Showed as** an `update`, or a `nest`, that returned an array of Bluebird's promises, and committed without their writes.

**Cause.** The check knew a promise by its tag or by `instanceof Promise`. A library's promise has neither.

**Fix.** It looks for a `then` method, as `await` does, and still calls no getter. That replaces both former rules.

**Cost.** For 100,000 objects on shared cores, four alternating runs took 50 to 72 ms, against 43 to 73 ms. A result may no longer contain any object with such a method, as a query builder has.

**Test.** "the check of a result finds a promise that only has a then method" in `completion.test.ts`.
