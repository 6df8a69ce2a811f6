# A timer of a failed TypeScript nest could write

- **Found by** a model-run review of the [admitted limits](typescript-nest-has-one-rule.md).
- **Symptom.** A `nest` threw. Code that it had started waited for a timer, wrote through the outer transaction, and the write committed.
- **Cause.** Only the handle told the scopes apart, and the nest was no longer open.
- **Fix, in Node.js.** An `AsyncLocalStorage` carries the nest across timers. A call from a failed nest's context fails the update with `invalid`. It only refuses, so the handle still decides where each write goes.
- **No fix in browsers.** They have no asynchronous context. The late callback and one that the outer function has scheduled make the same call on the same handle, so any rule treats both alike, and the second is correct. To fail only a nest with pending reads would miss a timer without a read, and refuse a caught `Promise.all`.
- **Cost.** On Node.js 20, the first `nest` enables promise hooks for the process: a bare `await` took 227 to 274 ns instead of 66 to 100, in three alternating runs. A program without `nest` pays nothing.
- **Test.** "a timer of a failed nest writes through the outer transaction" in `test/nest_cases.ts`, which records the browser's wrong result.
