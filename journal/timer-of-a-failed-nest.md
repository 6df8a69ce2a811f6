# A timer of a failed TypeScript nest could write

- **Found by** a model-run review of the [admitted limits](typescript-nest-has-one-rule.md).
- **Symptom.** A `nest` threw. Code that it had started waited for a timer, wrote through the outer transaction, and the write committed.
- **Cause.** Only the handle told the scopes apart, and the nest was no longer open.
- **Fix, in Node.js.** An `AsyncLocalStorage` carries the nest across timers. A call from a failed nest's context fails the update with `invalid`. It only refuses, so the handle still decides where each write goes.
- **No fix in browsers.** They have no asynchronous context. The late callback and one that the outer function has scheduled make the same call on the same handle, so any rule treats both alike, and the second is correct. To fail only a nest with pending reads would miss a timer without a read, and refuse a caught `Promise.all`.
- **A correct program that it refuses.** A later model-run test started the loop of a serial work queue inside a nest that failed. The loop kept that context, so the outer function's own task failed the update; 65449ab committed it. That task and the timer make the same call on the same handle in the same context, so no rule separates them. The refusal stays, because the alternative commits a wrong write silently. Its message names the remedy, `AsyncResource.bind`, and "a queue that a failed nest has started" tests both forms.
- **Not covered.** An event listener runs in the context of its emitter, so one that a failed nest has added can still write through the outer transaction.
- **Cost.** On Node.js 20, the first `nest` enables promise hooks for the process: a bare `await` took 227 to 274 ns instead of 66 to 100, in three alternating runs. A program without `nest` pays nothing.
- **Test.** "a timer of a failed nest writes through the outer transaction" in `test/nest_cases.ts`, which records the browser's wrong result.
