import { drainMicrotasks } from "#async";
import { QGraphError } from "./errors.js";
import { compareKeys, limits } from "./keyspace.js";
import type { Change } from "./writes.js";

/** Limits the wait of outer reads for one overlay, whose nest may itself be waiting for them. */
const overlayTimeoutMs = 1000;

/** Counts the key and the content only; the server counts edits and adds too. */
function measureChange(key: string, change: Change | undefined): number {
  return change ? key.length + (change.content?.length ?? 0) : 0;
}

export function isKeyBetween(key: string, start: string, end: string): boolean {
  return compareKeys(start, key) <= 0 && compareKeys(key, end) < 0;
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
  /** For each key, the overlays whose changes of its body were invisible to any read of it. */
  #missedOverlays: Map<string, WriteSet[]> | undefined;
  /** The key of each change of a body through an ancestor, in order. */
  readonly #ancestorWriteKeys: string[] = [];
  /** The parent's reads that wait for this overlay. */
  readonly #waiters: { resume: () => void; loading: unknown }[] = [];
  #resumption: Promise<void> | undefined;
  #waitTimer: ReturnType<typeof setTimeout> | undefined;
  #hasTimedOut = false;
  readonly #waiterListeners: (() => void)[] = [];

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
    if (this.isChangedInOverlay(key)) this.#recordMissedOverlays(key, this.listChangingOverlays(key));
    return this.getChange(key);
  }

  /** Is readChange for each of keys after waitForOverlay. The result excludes this set's own writes during the wait. */
  async readChangesAfterOverlay(keys: readonly string[], loading: unknown): Promise<(Change | undefined)[]> {
    const overlay = this.#overlay!;
    const earlierChanges = keys.map((key) => this.getChange(key));
    const earlierWriteCount = overlay.#ancestorWriteKeys.length;
    await this.waitForOverlay(loading);
    const overwrittenKeys = new Set(overlay.#ancestorWriteKeys.slice(earlierWriteCount));
    return keys.map((key, index) => {
      const change = this.readChange(key);
      if (!overwrittenKeys.has(key)) return change;
      if (overlay.#ownBodyKeys.has(key)) this.#recordMissedOverlays(key, [overlay]);
      return earlierChanges[index];
    });
  }

  #recordMissedOverlays(key: string, overlays: WriteSet[]): void {
    (this.#missedOverlays ??= new Map()).set(key, [...new Set([...this.listMissedOverlays(key), ...overlays])]);
  }

  /** Returns the overlays whose changes of the body of key were invisible to any read of it. */
  listMissedOverlays(key: string): WriteSet[] {
    return this.#missedOverlays?.get(key) ?? [];
  }

  /** Reports whether an open overlay, at any depth, has changed the body of key. */
  isChangedInOverlay(key: string): boolean {
    return this.#overlay !== undefined && this.listChangingOverlays(key).length > 0;
  }

  /** Returns the open overlays that have changed the body of key, outermost first. */
  listChangingOverlays(key: string): WriteSet[] {
    const overlays: WriteSet[] = [];
    for (let overlay = this.#overlay; overlay; overlay = overlay.#overlay) {
      if (overlay.#ownBodyKeys.has(key)) overlays.push(overlay);
    }
    return overlays;
  }

  /** Reports whether the body of key was changed through this set, and not through an ancestor. */
  hasChangedBody(key: string): boolean {
    return this.#ownBodyKeys.has(key);
  }

  /** Is listChangingOverlays, and includes this set if it has changed the body of key. */
  listChangingSets(key: string): WriteSet[] {
    return [...(this.#ownBodyKeys.has(key) ? [this] : []), ...this.listChangingOverlays(key)];
  }

  /** Returns the keys in [start, end) whose bodies an open overlay has changed. */
  listOverlayKeysBetween(start: string, end: string): string[] {
    if (!this.#overlay) return [];
    const keys = [...this.#overlay.#ownBodyKeys].filter((key) => isKeyBetween(key, start, end));
    return keys.concat(this.#overlay.listOverlayKeysBetween(start, end));
  }

  /** Reports whether a read of the body of key must call waitForOverlay first. */
  shouldWaitForOverlay(key: string): boolean {
    return this.isChangedInOverlay(key) && !this.#overlay!.#hasTimedOut;
  }

  /** Resolves once the open overlay, which must exist, has ended or timed out, and loading has settled. */
  waitForOverlay(loading?: unknown): Promise<void> {
    const overlay = this.#overlay!;
    overlay.#waitTimer ??= setTimeout(() => {
      overlay.#hasTimedOut = true;
      void overlay.resumeWaiters();
    }, overlayTimeoutMs);
    for (const listener of this.#waiterListeners.splice(0)) listener();
    return new Promise((resume) => overlay.#waiters.push({ resume, loading }));
  }

  /** The number of reads that wait for the open overlay. */
  get waiterCount(): number {
    return this.#overlay ? this.#overlay.#waiters.length : 0;
  }

  /** Whether any read of the parent waits for this overlay. */
  get hasWaiters(): boolean {
    return this.#waiters.length > 0;
  }

  /** Resolves at the next call of waitForOverlay. */
  waitForNextWaiter(): Promise<void> {
    return new Promise((resolve) => this.#waiterListeners.push(resolve));
  }

  /** Resumes the reads that wait for this overlay one at a time, so that each sees a put that directly follows the previous one. */
  resumeWaiters(): Promise<void> {
    return (this.#resumption ??= this.#drainWaiters());
  }

  async #drainWaiters(): Promise<void> {
    clearTimeout(this.#waitTimer);
    while (this.#waiters.length > 0) {
      await Promise.allSettled([this.#waiters[0]!.loading]);
      this.#waiters.shift()!.resume();
      await drainMicrotasks();
    }
  }

  /** Returns the changed keys, the ancestors' included. A key may be repeated. */
  listKeys(): string[] {
    return [...(this.#parent?.listKeys() ?? []), ...this.changes.keys()];
  }

  /** Returns those of listKeys that are in [start, end). */
  listKeysBetween(start: string, end: string): string[] {
    return this.listKeys().filter((key) => isKeyBetween(key, start, end));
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
    if (isFromAncestor && !isSameBody) this.#ancestorWriteKeys.push(key);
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
    parent.#overlay = undefined;
  }

  /** Is mergeIntoParent for a nest, whose reads and writes then count as the parent's own. */
  mergeNestIntoParent(): void {
    const parent = this.#parent!;
    for (const key of this.#ownBodyKeys) parent.#ownBodyKeys.add(key);
    for (const [key, overlays] of this.#missedOverlays ?? []) parent.#recordMissedOverlays(key, overlays);
    this.mergeIntoParent();
  }

  /** Ends an overlay, and drops its changes. */
  discard(): void {
    this.#isDiscarded = true;
    this.#parent!.#overlay = undefined;
  }
}
