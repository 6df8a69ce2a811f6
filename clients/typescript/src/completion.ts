import { QGraphError } from "./errors.js";

/** Returns value[key] if that is a data property, own or inherited. */
function findDataProperty(value: object | null, key: PropertyKey): unknown {
  if (value === null) return undefined;
  const descriptor = Object.getOwnPropertyDescriptor(value, key);
  return descriptor ? descriptor.value : findDataProperty(Object.getPrototypeOf(value), key);
}

/** Calls no getter and no overridden method, and skips the holes of an array. */
function listElements(value: object): unknown[] {
  if (value instanceof Set) return [...Set.prototype.values.call(value)];
  if (value instanceof Map) return [...Map.prototype.keys.call(value), ...Map.prototype.values.call(value)];
  const prototype: unknown = Object.getPrototypeOf(value);
  if (!Array.isArray(value) && prototype !== Object.prototype && prototype !== null) return [];
  return Object.keys(value).map((key) => Object.getOwnPropertyDescriptor(value, key)?.value);
}

function inspectValue(value: object): { tag?: unknown; elements: unknown[] } {
  try {
    const isThenable = typeof findDataProperty(value, "then") === "function"; // what `await` waits for, from any library
    return { tag: isThenable ? "Promise" : findDataProperty(value, Symbol.toStringTag), elements: listElements(value) };
  } catch {
    return { elements: [] }; // a revoked Proxy, or a Proxy of a Set or Map
  }
}

/** Throws if the awaited result of the parameter `name`, or a value in its nested containers, shows that it has left work undone. */
export function requireCompletion(name: string, result: unknown): void {
  if (typeof result !== "object" || result === null) return;
  const values = new Set<object>([result]);
  for (const value of values) {
    const { tag, elements } = inspectValue(value);
    if (tag === "Generator" || tag === "AsyncGenerator") {
      throw new QGraphError("invalid", `${name} has returned a generator, expected a function that finishes its work`);
    }
    if (tag === "Promise") throw new QGraphError("invalid", `${name} has returned a result that contains promises; await them with Promise.all`);
    for (const element of elements) if (typeof element === "object" && element !== null) values.add(element);
  }
}
