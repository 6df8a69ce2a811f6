import type { Connection } from "./connection.js";
import { findShard, isMovable } from "./keyspace.js";
import type { Item, Redirect } from "./wire.js";

/** In a first read of at most this many keys, those without a hint are expected beside one that has a hint. */
const maxRelatedKeys = 16;

/** The shards on which one run expects its objects. They are hints: a shard that lacks an object redirects. */
export class Locations {
  /** Encoded as Item.location: 1 plus the shard, or 0 for the key's directory shard. */
  readonly #locations = new Map<string, number>();
  #nearbyLocation = 0;

  constructor(readonly sessionServer: Connection) {}

  /** Takes the location of an item that the run has read. The next read tries the same shard. */
  recordItem({ key, location }: Item): void {
    this.#locations.set(key, location);
    if (location !== 0 && this.#isForwarded(key)) this.#nearbyLocation = location;
  }

  applyRedirects(redirects: Redirect[]): void {
    for (const { read, shard } of redirects) if (read) this.#locations.set(read.key, shard + 1);
  }

  /** Returns the same shard for a key until recordItem or applyRedirects changes it. */
  findShard(key: string): number {
    let location = this.#locations.get(key);
    if (location === undefined) this.#locations.set(key, (location = isMovable(key) ? this.sessionServer.cache.findLocation(key) : 0));
    return location === 0 ? findShard(key, this.sessionServer.welcome.shardCount) : location - 1;
  }

  /** Returns the hints of a ReadRequest for keys. */
  listHints(keys: string[]): { locations: number[]; nearbyLocation: number } {
    const locations = keys.map((key) => this.#locations.get(key) ?? this.sessionServer.cache.findLocation(key));
    const siblingLocation = locations.find((location) => location !== 0) ?? 0;
    return {
      locations: siblingLocation === 0 ? [] : locations,
      nearbyLocation: this.#nearbyLocation || (keys.length <= maxRelatedKeys ? siblingLocation : 0),
    };
  }

  /** Drops the cached hints that place the run's objects on shard, and reports whether there were any. */
  forgetHints(shard: number): boolean {
    const keys = [...this.#locations.keys()].filter((key) => this.#isForwarded(key) && this.findShard(key) === shard);
    for (const key of keys) this.sessionServer.cache.drop(key);
    return keys.length > 0;
  }

  #isForwarded(key: string): boolean {
    return this.findShard(key) !== findShard(key, this.sessionServer.welcome.shardCount);
  }
}
