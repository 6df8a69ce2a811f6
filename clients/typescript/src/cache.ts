import { create } from "@bufbuild/protobuf";
import { LRUCache } from "lru-cache";
import { hashKey } from "./keyspace.js";
import { type Commit, type Item, ItemSchema, type Redirect, type Request, type Response } from "./wire.js";

/** A cached copy or, without item, what remains of an invalidated one. */
interface Slot {
  item?: Item;
  /** The version that a replacement must have reached. */
  version: bigint;
  /** A hint, encoded as Item.location. */
  location: number;
  hot: boolean;
}

/** The version of an absent object orders nothing. Only the log indexes of one shard order it with another copy. */
function isOlder(item: Item, slot: Slot): boolean {
  if (!item.absent && !slot.item?.absent) return item.version < slot.version;
  return item.location === slot.item?.location && item.readIndex < slot.item.readIndex;
}

/** In an invalidation, this version only says that a server has dropped the subscription. */
const droppedVersion = 2n ** 64n - 1n;
const slotOverheadBytes = 400;
const emptyItem = create(ItemSchema);

/** Copies of objects by key hash. A copy may be stale: validation alone carries safety. */
export class Cache {
  readonly #slots: LRUCache<bigint, Slot>;

  constructor(capacityBytes: number) {
    this.#slots = new LRUCache({
      maxSize: Math.min(Math.max(Math.floor(capacityBytes), 1), Number.MAX_SAFE_INTEGER),
      sizeCalculation: ({ item }) => slotOverheadBytes + (item ? 2 * item.key.length + item.content.length : 0),
    });
  }

  lookUp(key: string): Item | undefined {
    const item = this.#slots.get(hashKey(key))?.item;
    return item?.key === key ? item : undefined;
  }

  #isHot(key: string): boolean {
    return this.#slots.peek(hashKey(key))?.hot ?? false;
  }

  findLocation(key: string): number {
    return this.#slots.peek(hashKey(key))?.location ?? 0;
  }

  /** Takes the hints of an earlier connection's cache. Their directories may be unavailable now. */
  copyLocations(earlier: Cache): void {
    for (const [hash, { location }] of earlier.#slots.rentries() as Iterable<[bigint, Slot]>) {
      if (location !== 0) this.#slots.set(hash, { version: 0n, location, hot: false });
    }
  }

  drop(key: string): void {
    this.#slots.delete(hashKey(key));
  }

  /** Removes the copy of key, and keeps its hints. */
  invalidateCopy(key: string): void {
    this.invalidate(hashKey(key), droppedVersion);
  }

  invalidate(hash: bigint, version: bigint): void {
    const slot = this.#slots.peek(hash);
    if (slot && slot.version < version) {
      this.#slots.set(hash, { ...slot, item: undefined, version: version === droppedVersion ? slot.version : version });
    }
  }

  /** Stores what response tells about the objects of request. */
  applyResponse(request: Request, response: Response): void {
    if (request.operation.case === "lock") return;
    if (response.failure) {
      for (const key of response.failure.staleKeys) this.drop(key);
      for (const item of response.failure.items) this.#store(item);
    } else if (request.operation.case === "commit") {
      this.#storeWrites(request.operation.value, response.versions);
    } else if (request.operation.case === "scan" || request.operation.case === "query") {
      // These subscribe to nothing, so their items only displace older copies.
      for (const item of response.items) this.invalidate(hashKey(item.key), item.version);
    } else {
      for (const item of response.items) this.#store(item);
    }
    this.#storeRedirects(response.failure?.redirects ?? response.redirects);
  }

  /** Stores objects of a watch. Their items have no hot mark. */
  storeWatched(items: Item[]): void {
    for (const item of items) {
      this.#store({ ...item, hot: this.#isHot(item.key) });
    }
  }

  /** Is applyResponse for another server than the session server, whose subscriptions do not cover this cache. */
  dropChangedCopies({ operation }: Request, { failure, redirects }: Response): void {
    const writes = operation.case === "commit" ? operation.value.parts.flatMap((part) => part.writes) : [];
    const changed = [...writes, ...(failure?.items ?? [])].map(({ key }) => key);
    for (const key of [...changed, ...(failure?.staleKeys ?? [])]) {
      this.invalidateCopy(key);
    }
    this.#storeRedirects(failure?.redirects ?? redirects);
  }

  #store(item: Item): void {
    // The copy must not pin the network frame.
    if (item.counter === "") this.#storeCopy(hashKey(item.key), { ...item, content: item.content.slice(), clock: emptyItem.clock });
  }

  #storeCopy(hash: bigint, item: Item): void {
    const known = this.#slots.peek(hash);
    if (known && isOlder(item, known)) return;
    const copy = item.speculativeBallot === 0n ? item : undefined; // speculative content must not be cached
    this.#slots.set(hash, { item: copy, version: copy && !item.absent ? item.version : 0n, location: item.location, hot: item.hot });
  }

  #storeRedirects(redirects: Redirect[]): void {
    for (const { read, shard } of redirects) {
      const hash = hashKey(read?.key ?? "");
      const { item, version = 0n, hot = false } = this.#slots.peek(hash) ?? {};
      const location = shard + 1;
      this.#slots.set(hash, { item: item && { ...item, location }, version, location, hot });
    }
  }

  #storeWrites(commit: Commit, versions: bigint[]): void {
    for (const [index, part] of commit.parts.entries()) {
      const version = versions[index];
      for (const { key, content, refEdits, delete: isDelete } of part.writes) {
        if (version === undefined) {
          this.drop(key);
          continue;
        }
        const hash = hashKey(key);
        const known = this.#slots.peek(hash);
        const isPut = !isDelete && refEdits.length === 0;
        if (!isPut || known?.item?.absent) this.invalidate(hash, version);
        if (isPut) this.#storeCopy(hash, { ...emptyItem, key, content, version, location: part.shard + 1, hot: known?.hot ?? false });
      }
    }
  }
}
