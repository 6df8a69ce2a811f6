import { AsyncLocalStorage } from "node:async_hooks";
import { nextTick } from "node:process";

/** Whether getContext also works after an await. */
export const hasAsyncContext: boolean = true;

const storage = new AsyncLocalStorage<object>();

export function runWithContext<T>(context: object, body: () => T): T {
  return storage.run(context, body);
}

/** Returns the context of the innermost runWithContext that started the calling code. */
export function getContext(): object | undefined {
  return storage.getStore();
}

/**
 * Resolves once all queued promise callbacks, and those that they queue, have run. It lets no other event
 * come first, because a batch waits for it once per member.
 */
export function drainMicrotasks(): Promise<void> {
  return new Promise((resolve) => queueMicrotask(() => nextTick(resolve)));
}
