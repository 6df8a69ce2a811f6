import { create } from "@bufbuild/protobuf";
import { compareKeys, findShard, limits } from "./keyspace.js";
import { decodeItem, GraphObject } from "./object.js";
import type { Totals } from "./query.js";
import { type HeldObjects, HeldObjectsSchema, type Item, type WatchFrame } from "./wire.js";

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
  /** Is present if the watch has `count` or `sum`. With only `count`, its sum is 0 and its `exactSum` is empty. */
  totals?: Totals;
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
  return frame.initial || frame.membersChanged || frame.totals || frame.objects.length + frame.counters.length > 0 ? frame : undefined;
}

/** Bounds the UTF-16 length of the keys in one request. */
const maxHeldKeyLength = 4 << 20;

/** Omits the keys whose version is 0. Returns undefined if the others exceed a limit, which makes the client load them again. */
export function listHeldObjects(versions: Iterable<[key: string, version: bigint]>): HeldObjects | undefined {
  const held = create(HeldObjectsSchema);
  let keyLength = 0;
  for (const [key, version] of versions) {
    if (version === 0n) continue;
    held.keys.push(key);
    held.versions.push(version);
    keyLength += key.length;
  }
  return keyLength > maxHeldKeyLength || held.keys.length > limits.readObjects ? undefined : held;
}

/** All watched objects of some directory shards, and those with some keys. */
export class SelectedObjects {
  readonly shards = new Set<number>();
  readonly keys = new Set<string>();

  constructor(readonly shardCount: number) {}

  get isEmpty(): boolean {
    return this.shards.size + this.keys.size === 0;
  }

  hasShardOf(key: string): boolean {
    return this.shards.has(findShard(key, this.shardCount));
  }

  has(key: string): boolean {
    return this.keys.has(key) || this.hasShardOf(key);
  }

  add(other: SelectedObjects): void {
    for (const shard of other.shards) this.shards.add(shard);
    for (const key of other.keys) this.keys.add(key);
  }

  clear(): void {
    this.shards.clear();
    this.keys.clear();
  }
}

/**
 * Merges reads and pushed changes, and computes what the application has not seen. A pushed change
 * overrides a read: the read follows the subscription, so it saw a pushed change or an older version.
 */
export class WatchedCopies {
  /** The objects that must be read. */
  readonly missing: SelectedObjects;
  readonly #deliveredVersions = new Map<string, bigint>(); // of existing objects
  readonly #staged = new Map<string, Item>();
  readonly #loaded: SelectedObjects; // #staged has all those that exist
  #hasDelivered = false;

  constructor(readonly shardCount: number) {
    this.missing = new SelectedObjects(shardCount);
    this.#loaded = new SelectedObjects(shardCount);
  }

  /** Counts the delivered objects as a load does, with the absent ones among watchedKeys. */
  countObjects(watchedKeys: string[]): number {
    return this.#deliveredVersions.size + watchedKeys.filter((key) => !this.#deliveredVersions.has(key)).length;
  }

  /** Forgets what the application has not seen, and returns what it has, for another subscription. */
  revertToDelivered(): HeldObjects | undefined {
    for (const undelivered of [this.#staged, this.missing, this.#loaded]) undelivered.clear();
    return this.#hasDelivered ? listHeldObjects(this.#deliveredVersions) : undefined;
  }

  /** Discards the objects that frame asks to read again, and returns them. */
  addMissing(frame: WatchFrame): SelectedObjects {
    const reloaded = new SelectedObjects(this.shardCount);
    for (const shard of frame.reloadShards) reloaded.shards.add(shard);
    for (const key of frame.reloadKeys) {
      reloaded.keys.add(key);
      reloaded.shards.delete(findShard(key, this.shardCount));
    }
    for (const key of this.#staged.keys()) if (reloaded.has(key)) this.#staged.delete(key);
    this.missing.add(reloaded);
    return reloaded;
  }

  applyFrame(frame: WatchFrame): void {
    for (const item of frame.items) this.#staged.set(item.key, item);
  }

  /** Records all missing objects. */
  addLoaded(items: Item[]): void {
    for (const item of items) if (!this.#staged.has(item.key)) this.#staged.set(item.key, item);
    this.#loaded.add(this.missing);
    this.missing.clear();
  }

  /** Returns the difference between the delivered state and the staged one. */
  takeChanges(): Frame {
    const frame = createFrame(!this.#hasDelivered);
    for (const key of this.#loaded.isEmpty ? [] : this.#deliveredVersions.keys()) {
      if (!this.#staged.has(key) && this.#loaded.has(key)) frame.objects.push(new GraphObject(key, false));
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
    this.#loaded.clear();
    this.#hasDelivered = true;
    return frame;
  }
}
