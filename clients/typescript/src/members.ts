import { QGraphError } from "./errors.js";
import { compareKeys } from "./keyspace.js";
import { decodeItem } from "./object.js";
import { areTotalsEqual, decodeTotals } from "./query.js";
import { createFrame, type Frame, listHeldObjects } from "./watched.js";
import type { HeldObjects, Item, MemberEdit, Totals, WatchFrame } from "./wire.js";

/** Maps a counter's name, or "" for the body, to what is known of it. */
type ByCounter<T> = Map<string, T>;

/**
 * Merges the frames of a live query, and computes what the application has not seen. After a
 * reconnection the server sends all members and counters again, and the bodies that have changed.
 */
export class WatchedMembers {
  /** As of the last frame. */
  #keys: readonly string[] = [];
  #deliveredKeys: readonly string[] | undefined;
  /** The version of each member's body, and the values of its counters. */
  #delivered = new Map<string, ByCounter<bigint>>();
  readonly #staged = new Map<string, ByCounter<Item>>();
  /** As of the last frame, if the query counts. */
  #totals: Totals | undefined;
  #deliveredTotals: Totals | undefined;

  /** Like that of WatchedCopies. */
  revertToDelivered(): HeldObjects | undefined {
    this.#staged.clear();
    return this.#deliveredKeys && listHeldObjects(this.#deliveredKeys.map((key) => [key, this.#delivered.get(key)?.get("") ?? 0n]));
  }

  applyFrame(frame: WatchFrame): void {
    for (const item of frame.items) this.#staged.set(item.key, (this.#staged.get(item.key) ?? new Map()).set(item.counter, item));
    if (frame.members) this.#keys = applyEdit(this.#keys, frame.members);
    this.#totals = frame.totals ?? this.#totals;
  }

  /** Returns the difference between the delivered state and the staged one. */
  takeChanges(): Frame {
    const frame = createFrame(!this.#deliveredKeys);
    if (!this.#deliveredKeys || !areEqual(this.#keys, this.#deliveredKeys)) {
      frame.removed = this.#deliverKeys();
      frame.membersChanged = true;
    }
    if (this.#totals && !areTotalsEqual(this.#totals, this.#deliveredTotals)) frame.totals = decodeTotals((this.#deliveredTotals = this.#totals));
    frame.members = this.#deliveredKeys = this.#keys;
    for (const key of [...this.#staged.keys()].sort(compareKeys)) {
      const delivered = this.#delivered.get(key);
      for (const [name, item] of this.#staged.get(key)!) {
        const value = name ? item.counterValue : item.absent ? 0n : item.version;
        if (!delivered || delivered.get(name) === value) continue;
        delivered.set(name, value);
        if (name) frame.counters.push({ key, name, value });
        else frame.objects.push(decodeItem(item));
      }
    }
    this.#staged.clear();
    return frame;
  }

  /** Makes #keys the delivered members, and returns the keys that have left, sorted. */
  #deliverKeys(): string[] {
    const previous = this.#delivered;
    this.#delivered = new Map(this.#keys.map((key) => [key, previous.get(key) ?? new Map()]));
    return [...previous.keys()].filter((key) => !this.#delivered.has(key)).sort(compareKeys);
  }
}

function areEqual(first: readonly string[], second: readonly string[]): boolean {
  return first === second || (first.length === second.length && first.every((key, index) => key === second[index]));
}

function applyEdit(previous: readonly string[], edit: MemberEdit): readonly string[] {
  const keys = edit.runs.flatMap(({ keptStart, keptCount, addedKeys }) => {
    if (keptStart + keptCount > previous.length) throw new QGraphError("protocol", "the server has sent members that do not match the watch's earlier frames");
    return previous.slice(keptStart, keptStart + keptCount).concat(addedKeys);
  });
  return Object.freeze(keys);
}
