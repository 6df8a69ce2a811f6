/** Whether getContext also works after an await. Browsers have no equivalent of AsyncLocalStorage. */
export const hasAsyncContext: boolean = false;

let currentContext: object | undefined;

export function runWithContext<T>(context: object, body: () => T): T {
  const outerContext = currentContext;
  currentContext = context;
  try {
    return body();
  } finally {
    currentContext = outerContext;
  }
}

/** Returns the context of the innermost runWithContext on the call stack. */
export function getContext(): object | undefined {
  return currentContext;
}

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
