import { QGraphError } from "./errors.js";

/** Throws if result shows that the parameter `name` is a generator function, whose call runs none of its code. */
export function refuseGenerator(name: string, result: unknown): void {
  const tag = (result as { [Symbol.toStringTag]?: unknown } | null | undefined)?.[Symbol.toStringTag];
  if (tag === "Generator" || tag === "AsyncGenerator") {
    throw new QGraphError("invalid", `${name} has returned a generator, expected a function that finishes its work`);
  }
}

/** Throws if the awaited result of the parameter `name` shows that it has left work undone. */
export function requireCompletion(name: string, result: unknown): void {
  refuseGenerator(name, result);
  if (Array.isArray(result) && result.some((element) => element instanceof Promise)) {
    throw new QGraphError("invalid", `${name} has returned an array of promises; await them with Promise.all`);
  }
}
