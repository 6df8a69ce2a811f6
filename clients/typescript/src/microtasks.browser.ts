/** Resolves once all queued promise callbacks have run. A background tab would delay a timer by a second. */
export function drainMicrotasks(): Promise<void> {
  const { port1: receiver, port2: sender } = new MessageChannel();
  return new Promise((resolve) => {
    receiver.onmessage = () => {
      receiver.close();
      resolve();
    };
    sender.postMessage(undefined);
  });
}

/** Calls run at the end of the current event, because a browser does not tell which others are ready. */
export function runAfterReadyEvents(run: () => void): void {
  queueMicrotask(run);
}
