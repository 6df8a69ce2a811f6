import { nextTick } from "node:process";

/**
 * Resolves once all queued promise callbacks, and those that they queue, have run. It lets no other event
 * come first, because a batch waits for it once per member.
 */
export function drainMicrotasks(): Promise<void> {
  return new Promise((resolve) => queueMicrotask(() => nextTick(resolve)));
}

/** Calls run once the sockets that are readable now have had their events. */
export function runAfterReadyEvents(run: () => void): void {
  setImmediate(run);
}
