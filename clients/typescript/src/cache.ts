import { create } from "@bufbuild/protobuf";
import { LRUCache } from "lru-cache";
import { hashKey } from "./keyspace.js";
import { type Commit, type Item, ItemSchema, type Request, type Response } from "./wire.js";

/** A cached copy or, without item, what remains of an invalidated one. */
interface Slot {
  item?: Item;
  /** The log index that a replacement must have reached. */
  readIndex: bigint;
  hot: boolean;
}

const slotOverheadBytes = 400;
const noClock = new Uint8Array();

/** Copies of objects by key hash. A copy may be stale: validation alone carries safety. */
export class Cache {
  readonly #slots: LRUCache<bigint, Slot>;
  /** Called with the hash of each key that is reported or known to have changed. */
  readonly listeners = new Set<(hash: bigint) => void>();

  constructor(capacityBytes: number) {
    this.#slots = new LRUCache({
      maxSize: Math.max(capacityBytes, 1),
      sizeCalculation: ({ item }) => slotOverheadBytes + (item ? 2 * item.key.length + item.content.length : 0),
    });
  }

  lookUp(key: string): Item | undefined {
    const item = this.#slots.get(hashKey(key))?.item;
    return item?.key === key ? item : undefined;
  }

  isHot(key: string): boolean {
    return this.#slots.peek(hashKey(key))?.hot ?? false;
  }

  drop(key: string): void {
    this.#slots.delete(hashKey(key));
  }

  invalidate(hash: bigint, version: bigint): void {
    for (const listener of this.listeners) listener(hash);
    const slot = this.#slots.peek(hash);
    // The version of an absent object is not a log index.
    if (slot?.item && (slot.item.absent ? slot.readIndex : slot.item.version) < version) {
      this.#slots.set(hash, { readIndex: slot.readIndex > version ? slot.readIndex : version, hot: slot.hot });
    }
  }

  /** Stores what response tells about the objects of request. */
  applyResponse(request: Request, response: Response): void {
    if (response.failure) {
      for (const key of response.failure.staleKeys) this.drop(key);
      for (const item of response.failure.items) this.#store(item);
    } else if (request.commit) {
      this.#storeWrites(request.commit, response.voteIndexes);
    } else if (request.scan) {
      // A scan subscribes to nothing, so its items only displace older copies.
      for (const item of response.items) this.invalidate(hashKey(item.key), item.version);
    } else {
      for (const item of response.items) this.#store(item);
    }
  }

  #store(item: Item): void {
    if (item.counter !== "") return;
    const hash = hashKey(item.key);
    if (item.readIndex < (this.#slots.peek(hash)?.readIndex ?? 0n)) return;
    // The copy must not pin the network frame, and speculative content must not be cached.
    const copy = item.speculativeBallot === 0n ? { ...item, content: item.content.slice(), clock: noClock } : undefined;
    this.#slots.set(hash, { item: copy, readIndex: item.readIndex, hot: item.hot });
  }

  #storeWrites(commit: Commit, voteIndexes: bigint[]): void {
    for (const [index, part] of commit.parts.entries()) {
      const version = voteIndexes[index];
      for (const { key, content, refEdits, delete: isDelete } of part.writes) {
        if (version === undefined) {
          this.drop(key);
          continue;
        }
        const hash = hashKey(key);
        this.invalidate(hash, version);
        if (!isDelete && refEdits.length === 0) {
          this.#store(create(ItemSchema, { key, content, version, readIndex: version, hot: this.#slots.peek(hash)?.hot ?? false }));
        }
      }
    }
  }
}
