import { QGraphError } from "./errors.js";

function listElements(value: object): Iterable<unknown> {
  if (Array.isArray(value) || value instanceof Set) return value;
  if (value instanceof Map) return [...value.keys(), ...value.values()];
  const prototype: unknown = Object.getPrototypeOf(value);
  return prototype === Object.prototype || prototype === null ? Object.values(value) : [];
}

/** Throws if the awaited result of the parameter `name`, or a value in its nested containers, shows that it has left work undone. */
export function requireCompletion(name: string, result: unknown): void {
  if (typeof result !== "object" || result === null) return;
  const values = new Set<object>([result]);
  for (const value of values) {
    const tag = (value as { [Symbol.toStringTag]?: unknown })[Symbol.toStringTag];
    if (tag === "Generator" || tag === "AsyncGenerator") {
      throw new QGraphError("invalid", `${name} has returned a generator, expected a function that finishes its work`);
    }
    if (tag === "Promise") throw new QGraphError("invalid", `${name} has returned a result that contains promises; await them with Promise.all`);
    for (const element of listElements(value)) if (typeof element === "object" && element !== null) values.add(element);
  }
}
