import { QGraphError } from "./errors.js";
import { compareKeys, limits } from "./keyspace.js";
import type { Change } from "./writes.js";

/** Counts the key and the content only; the server counts edits and adds too. */
function measureChange(key: string, change: Change | undefined): number {
  return change ? key.length + (change.content?.length ?? 0) : 0;
}

function isKeyBetween(key: string, start: string, end: string): boolean {
  return compareKeys(start, key) <= 0 && compareKeys(key, end) < 0;
}

/** The changes of one scope or batch. Those of a nested scope or a member are an overlay on a parent, which must not change meanwhile. */
export class WriteSet {
  /** The keys that were written through this set. */
  readonly changes = new Map<string, Change>();
  /** Includes the ancestors' changes, as #objectCount does. */
  byteCount = 0;
  #objectCount = 0;
  readonly #parent: WriteSet | undefined;

  constructor(parent?: WriteSet) {
    this.#parent = parent;
    if (!parent) return;
    this.byteCount = parent.byteCount;
    this.#objectCount = parent.#objectCount;
  }

  getChange(key: string): Change | undefined {
    return this.changes.get(key) ?? this.#parent?.getChange(key);
  }

  /** Returns the changed keys, the ancestors' included. A key may be repeated. */
  listKeys(): string[] {
    return [...(this.#parent?.listKeys() ?? []), ...this.changes.keys()];
  }

  /** Returns those of listKeys that are in [start, end). */
  listKeysBetween(start: string, end: string): string[] {
    return this.listKeys().filter((key) => isKeyBetween(key, start, end));
  }

  /** Applies update to the change of key. If it throws, nothing has changed. */
  updateChange(key: string, update: (change: Change) => Change): void {
    const previous = this.getChange(key);
    const next = update(previous ?? {});
    const objectCount = this.#objectCount + (previous ? 0 : 1);
    const byteCount = this.byteCount + measureChange(key, next) - measureChange(key, previous);
    if (objectCount > limits.writtenObjects || byteCount > limits.writtenBytes) {
      const message = `the transaction writes ${objectCount} objects and ${byteCount} bytes`;
      throw new QGraphError("too_large", `${message}; the limits are ${limits.writtenObjects} objects and 16 MiB`);
    }
    this.changes.set(key, next);
    this.byteCount = byteCount;
    this.#objectCount = objectCount;
  }

  /** Ends an overlay, and keeps its changes. To drop them, drop the overlay. */
  mergeIntoParent(): void {
    const parent = this.#parent!;
    for (const [key, change] of this.changes) parent.changes.set(key, change);
    parent.byteCount = this.byteCount;
    parent.#objectCount = this.#objectCount;
  }
}
