import { compareKeys } from "./keyspace.js";
import { type AnsweredQuery, listRanges } from "./query.js";
import { getItemId } from "./requester.js";
import type * as wire from "./wire.js";

export interface ShardRange {
  readonly shard: number;
  readonly range: wire.RangeRead;
}

export interface Page {
  items: wire.Item[];
  range: wire.RangeRead;
}

export function containsKey(range: wire.RangeRead, key: string): boolean {
  return compareKeys(range.start, key) <= 0 && compareKeys(key, range.end) < 0;
}

export function isInRanges({ key, counter }: wire.Item, ranges: readonly ShardRange[]): boolean {
  return counter === "" && ranges.some(({ range }) => !range.isQuery && containsKey(range, key));
}

/** Returns the number of the sorted items whose keys are below key. */
function countLowerKeys(items: wire.Item[], key: string): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (compareKeys(items[middle]!.key, key) < 0) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Answers a scan whose start is in scanned. sortedBodies has all existing bodies in scanned. */
export function selectPage(scanned: wire.RangeRead, sortedBodies: wire.Item[], start: string, end: string, limit: number): Page {
  const range = { ...scanned, start, end: compareKeys(end, scanned.end) < 0 ? end : scanned.end };
  const first = countLowerKeys(sortedBodies, start);
  const count = countLowerKeys(sortedBodies, range.end) - first;
  const items = sortedBodies.slice(first, first + Math.min(count, limit));
  if (count > limit) range.end = `${items.at(-1)!.key}\0`;
  return { items, range };
}

/** A view's private copy of items and ranges that were all current at one instant of its call (V2). */
export class ConsistentSet {
  readonly items = new Map<string, wire.Item>();
  /** The items that ranges validate. */
  readonly scannedKeys = new Set<string>();
  /** Those of scans. */
  ranges: ShardRange[] = [];
  queries = new Map<string, AnsweredQuery>();
  /** Precedes that instant (V4). Undefined until a refresh. */
  marker: wire.Marker | undefined;
  /** The existing bodies, by key. */
  #sortedBodies: wire.Item[] | undefined;

  get size(): number {
    return this.items.size + this.ranges.length + this.queries.size;
  }

  addItem(item: wire.Item, isScanned: boolean): void {
    const id = getItemId(item);
    if (!isScanned) this.scannedKeys.delete(id);
    else if (!this.items.has(id)) this.scannedKeys.add(id);
    this.items.set(id, item);
    this.#sortedBodies = undefined;
  }

  /** Replaces the ranges, drops the removed objects, and adds the changed items. */
  applyRefresh(result: wire.RefreshResult, changes: wire.Item[]): void {
    this.marker = result.marker;
    this.ranges = listRanges(result.parts);
    const removedKeys = new Set(result.removedKeys);
    if (removedKeys.size > 0) {
      for (const [id, { key }] of this.items) if (removedKeys.has(key)) this.items.delete(id);
      this.#sortedBodies = undefined;
    }
    for (const item of changes) this.addItem(item, isInRanges(item, this.ranges));
  }

  /** Answers a scan as a leader would, unless start is outside the set. */
  scanPage(shard: number, start: string, end: string, limit: number): Page | undefined {
    const covering = this.ranges.find((r) => r.shard === shard && containsKey(r.range, start))?.range;
    if (!covering) return undefined;
    this.#sortedBodies ??= [...this.items.values()].filter((item) => item.counter === "" && !item.absent).sort((a, b) => compareKeys(a.key, b.key));
    return selectPage(covering, this.#sortedBodies, start, end, limit);
  }
}
