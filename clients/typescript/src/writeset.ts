import { QGraphError } from "./errors.js";
import { compareKeys, limits } from "./keyspace.js";
import type { Change } from "./writes.js";

/** Counts the key and the content only; the server counts edits and adds too. */
function measureChange(key: string, change: Change | undefined): number {
  return change ? key.length + (change.content?.length ?? 0) : 0;
}

/** The changes of one scope. Those of a nested scope are an overlay on its parent's, which has at most one. */
export class WriteSet {
  /** The keys that were written since this set was created, here or in an ancestor. */
  readonly changes = new Map<string, Change>();
  /** Includes the ancestors' changes, as #objectCount does. */
  byteCount = 0;
  #objectCount = 0;
  readonly #parent: WriteSet | undefined;
  #overlay: WriteSet | undefined;
  #isDiscarded = false;
  /** The keys whose bodies were changed through this set, and not through an ancestor. */
  readonly #ownBodyKeys = new Set<string>();
  /** For each key, the overlays whose changes of its body were invisible to its last read. */
  #missedOverlays: Map<string, WriteSet[]> | undefined;
  readonly #endListeners: (() => void)[] = [];

  constructor(parent?: WriteSet) {
    this.#parent = parent;
    if (!parent) return;
    parent.#overlay = this;
    this.byteCount = parent.byteCount;
    this.#objectCount = parent.#objectCount;
    if (parent.#missedOverlays) this.#missedOverlays = new Map(parent.#missedOverlays);
  }

  /** True if this set or an ancestor has been discarded. */
  get isDiscarded(): boolean {
    return this.#isDiscarded || this.#parent?.isDiscarded === true;
  }

  getChange(key: string): Change | undefined {
    return this.changes.get(key) ?? this.#parent?.getChange(key);
  }

  /** Is getChange for a read of the body of key. It records the overlays that the read misses. */
  readChange(key: string): Change | undefined {
    if (this.isChangedInOverlay(key)) (this.#missedOverlays ??= new Map()).set(key, this.#listChangingOverlays(key));
    else this.#missedOverlays?.delete(key);
    return this.getChange(key);
  }

  /** Returns the overlays whose changes of the body of key were invisible to its last read. */
  listMissedOverlays(key: string): WriteSet[] {
    return this.#missedOverlays?.get(key) ?? [];
  }

  /** Reports whether an open overlay, at any depth, has changed the body of key. */
  isChangedInOverlay(key: string): boolean {
    return this.#overlay !== undefined && this.#listChangingOverlays(key).length > 0;
  }

  #listChangingOverlays(key: string): WriteSet[] {
    const overlays: WriteSet[] = [];
    for (let overlay = this.#overlay; overlay; overlay = overlay.#overlay) {
      if (overlay.#ownBodyKeys.has(key)) overlays.push(overlay);
    }
    return overlays;
  }

  /** Resolves once the open overlay, which must exist, has been merged or discarded. */
  waitForOverlay(): Promise<void> {
    return new Promise((resolve) => this.#overlay!.#endListeners.push(resolve));
  }

  /** Returns the changed keys, the ancestors' included. A key may be repeated. */
  listKeys(): string[] {
    return [...(this.#parent?.listKeys() ?? []), ...this.changes.keys()];
  }

  /** Returns those of listKeys that are in [start, end). */
  listKeysBetween(start: string, end: string): string[] {
    return this.listKeys().filter((key) => compareKeys(start, key) <= 0 && compareKeys(key, end) < 0);
  }

  /** Applies update to the change of key, here and in the overlay. If it throws, it has changed neither. */
  updateChange(key: string, update: (change: Change) => Change, isFromAncestor = false): void {
    const previous = this.getChange(key);
    const next = update(previous ?? {});
    const objectCount = this.#objectCount + (previous ? 0 : 1);
    const byteCount = this.byteCount + measureChange(key, next) - measureChange(key, previous);
    if (objectCount > limits.writtenObjects || byteCount > limits.writtenBytes) {
      const message = `the transaction writes ${objectCount} objects and ${byteCount} bytes`;
      throw new QGraphError("too_large", `${message}; the limits are ${limits.writtenObjects} objects and 16 MiB`);
    }
    this.#overlay?.updateChange(key, update, true);
    const isSameBody = next.content === previous?.content && next.isDelete === previous?.isDelete && next.lastEdit === previous?.lastEdit;
    if (!isFromAncestor && !isSameBody) this.#ownBodyKeys.add(key);
    this.changes.set(key, next);
    this.byteCount = byteCount;
    this.#objectCount = objectCount;
  }

  /** Ends an overlay, and keeps its changes. */
  mergeIntoParent(): void {
    const parent = this.#parent!;
    for (const [key, change] of this.changes) parent.changes.set(key, change);
    parent.byteCount = this.byteCount;
    parent.#objectCount = this.#objectCount;
    this.#endOverlay();
  }

  /** Ends an overlay, and drops its changes. */
  discard(): void {
    this.#isDiscarded = true;
    this.#endOverlay();
  }

  #endOverlay(): void {
    this.#parent!.#overlay = undefined;
    for (const listener of this.#endListeners) listener();
  }
}
