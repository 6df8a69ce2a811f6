import { compareKeys, findShard } from "./keyspace.js";
import { decodeItem, GraphObject } from "./object.js";
import type { Item, WatchFrame } from "./wire.js";

/** Takes a watcher's copies from one consistent state to a later one. It holds whole transactions. */
export interface Frame {
  /** Marks the first frame, which has every selected object. */
  initial: boolean;
  /** The objects that changed, in key order. A deleted one has `exists: false`. */
  objects: GraphObject[];
  /** The watched counters that changed, and all those of a new member, in order of key and name. */
  counters: Counter[];
  /** For a live query: the keys of the whole result, in its order. `objects` has each new one. */
  members: readonly string[];
  /** For a live query: true in the first frame, and if `members` differs from that of the previous frame. */
  membersChanged: boolean;
  /** The keys that have left `members`, in key order. */
  removed: string[];
}

export interface Counter {
  key: string;
  name: string;
  value: bigint;
}

export function createFrame(initial: boolean): Frame {
  return { initial, objects: [], counters: [], members: [], membersChanged: false, removed: [] };
}

/** Returns undefined for a frame that tells the application nothing. */
export function omitEmptyFrame(frame: Frame): Frame | undefined {
  return frame.initial || frame.membersChanged || frame.objects.length + frame.counters.length > 0 ? frame : undefined;
}

/**
 * Merges reads and pushed changes, and computes what the application has not seen. A pushed change
 * overrides a read: the read follows the subscription, so it saw a pushed change or an older version.
 */
export class WatchedCopies {
  /** Shards whose objects must be read. */
  readonly missingShards = new Set<number>();
  readonly #deliveredVersions = new Map<string, bigint>(); // of existing objects
  readonly #staged = new Map<string, Item>();
  readonly #loadedShards = new Set<number>(); // #staged has all their objects
  #hasDelivered = false;

  constructor(readonly shardCount: number) {}

  isMissing(key: string): boolean {
    return this.missingShards.has(findShard(key, this.shardCount));
  }

  applyFrame(frame: WatchFrame): void {
    const reloaded = new Set(frame.reloadShards);
    for (const shard of reloaded) this.missingShards.add(shard);
    for (const key of reloaded.size > 0 ? this.#staged.keys() : []) {
      if (reloaded.has(findShard(key, this.shardCount))) this.#staged.delete(key);
    }
    for (const item of frame.items) this.#staged.set(item.key, item);
  }

  /** Records all objects of missingShards. */
  addLoaded(items: Item[]): void {
    for (const item of items) if (!this.#staged.has(item.key)) this.#staged.set(item.key, item);
    for (const shard of this.missingShards) this.#loadedShards.add(shard);
    this.missingShards.clear();
  }

  /** Returns the difference between the delivered state and the staged one. */
  takeChanges(): Frame {
    const frame = createFrame(!this.#hasDelivered);
    for (const key of this.#loadedShards.size > 0 ? this.#deliveredVersions.keys() : []) {
      if (!this.#staged.has(key) && this.#loadedShards.has(findShard(key, this.shardCount))) frame.objects.push(new GraphObject(key, false));
    }
    for (const [key, item] of this.#staged) {
      if (frame.initial || this.#deliveredVersions.get(key) !== (item.absent ? undefined : item.version)) frame.objects.push(decodeItem(item));
    }
    for (const { key, exists, version } of frame.objects) {
      if (exists) this.#deliveredVersions.set(key, version);
      else this.#deliveredVersions.delete(key);
    }
    frame.objects.sort((first, second) => compareKeys(first.key, second.key));
    this.#staged.clear();
    this.#loadedShards.clear();
    this.#hasDelivered = true;
    return frame;
  }
}
