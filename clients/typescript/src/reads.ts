import { create } from "@bufbuild/protobuf";
import type { Connection } from "./connection.js";
import { conflictSignal, QGraphError } from "./errors.js";
import { findShard, limits } from "./keyspace.js";
import type { Stats } from "./options.js";
import { getItemId, type ItemName, type Requester } from "./requester.js";
import * as wire from "./wire.js";

/** What the runs of one transaction share. */
export interface TransactionState {
  readonly id: bigint;
  readonly isReadOnly: boolean;
  readonly stats: Stats;
  /** Hot or held keys whose reservations have not ended. */
  readonly reservedKeys: Set<string>;
  requester: Requester;
  priority: bigint;
}

/** The parts of a commit or validation, by shard. */
export class PartBuilder {
  readonly #parts = new Map<number, wire.Part>();

  constructor(readonly shardCount: number) {}

  getPart(key: string): wire.Part {
    const shard = findShard(key, this.shardCount);
    let part = this.#parts.get(shard);
    if (!part) this.#parts.set(shard, (part = create(wire.PartSchema, { shard })));
    return part;
  }

  build(): wire.Part[] {
    return [...this.#parts.values()].sort((first, second) => first.shard - second.shard);
  }
}

/** What one run has read. The first copy of an item stays, so that reads are repeatable. */
export class ReadSet {
  readonly items = new Map<string, wire.Item>();
  readonly #scannedKeys = new Set<string>(); // validated by their ranges
  readonly #ranges: { prefix: string; range: wire.RangeRead }[] = [];
  readonly #prefetched = new Map<string, wire.Item>();

  constructor(
    readonly state: TransactionState,
    readonly home: Connection,
  ) {}

  isEmpty(): boolean {
    return this.items.size === 0 && this.#ranges.length === 0;
  }

  /** Offers fresh items to later reads, without adding them to the read set. */
  prefetch(items: wire.Item[]): void {
    for (const item of items) this.#prefetched.set(getItemId(item), item);
  }

  /** A read-write transaction skips hot copies, so that its read joins the reservation queue. */
  findLocalItem(name: ItemName): wire.Item | undefined {
    const item = this.#prefetched.get(getItemId(name)) ?? (name.counter === "" ? this.home.cache.lookUp(name.key) : undefined);
    return item?.hot && !this.state.isReadOnly ? undefined : item;
  }

  /** Adds the named items to the read set, with one round trip for those that are not local. */
  async load(names: ItemName[], bypassCache = false): Promise<void> {
    const { stats, isReadOnly, requester, id: transaction, priority } = this.state;
    const missing = new Map<string, ItemName>();
    for (const name of names) {
      const id = getItemId(name);
      if (this.items.has(id)) continue;
      const item = bypassCache ? undefined : this.findLocalItem(name);
      if (item) this.items.set(id, item);
      else missing.set(id, name);
      if (name.counter === "") stats[item && !this.#prefetched.has(id) ? "cacheHits" : "cacheMisses"]++;
    }
    this.#checkSize(missing.size);
    if (missing.size === 0) return;
    const reservation = isReadOnly ? undefined : { mode: wire.ReadMode.RESERVE, transaction, priority, hasOtherReservation: this.#holdsOthers(missing) };
    for (const item of await requester.readItems([...missing.values()], reservation)) {
      if (item.hot && !isReadOnly) this.state.reservedKeys.add(item.key);
      if (!this.items.has(getItemId(item))) this.items.set(getItemId(item), item);
    }
  }

  /** Reports whether a read of names would not be the transaction's only reservation. */
  #holdsOthers(names: Map<string, ItemName>): boolean {
    const isHot = (key: string) => this.#prefetched.get(key)?.hot ?? this.home.cache.isHot(key);
    return this.state.reservedKeys.size > 0 || (names.size > 1 && [...names.values()].filter((name) => isHot(name.key)).length > 1);
  }

  async loadOne(name: ItemName, bypassCache = false): Promise<wire.Item> {
    await this.load([name], bypassCache);
    return this.items.get(getItemId(name))!;
  }

  async prefetchTraversal(roots: string[], labels: readonly string[], depth: number, objectCount: number): Promise<void> {
    const limit = Math.min(objectCount, limits.keysPerRead);
    const traverse = { keys: roots.slice(0, limit), labels: [...labels], depth: Math.min(depth, limit), limit };
    this.prefetch((await this.state.requester.call({ traverse })).items);
  }

  /** Scans from start towards end, and returns the keys found and the end of the range that was covered. */
  async scanPage(prefix: string, start: string, end: string, limit: number): Promise<{ keys: string[]; end: string }> {
    const shard = findShard(prefix, this.home.welcome.shardCount);
    const { items, range } = await this.state.requester.scan(shard, start, end, limit);
    this.#ranges.push({ prefix, range });
    for (const item of items) {
      const known = this.items.get(item.key);
      if (!known) {
        this.items.set(item.key, item);
        this.#scannedKeys.add(item.key);
        this.state.stats.cacheMisses++;
      } else if (known.version !== item.version || known.absent) {
        this.state.requester.conflictCount++;
        throw conflictSignal;
      }
    }
    this.#checkSize(0);
    return { keys: items.map((item) => item.key), end: range.end };
  }

  #checkSize(addedCount: number): void {
    const count = this.items.size + addedCount;
    if (count > limits.readObjects) throw new QGraphError("too_large", `the transaction reads ${count} objects; the limit is ${limits.readObjects}`);
  }

  buildParts(): PartBuilder {
    const parts = new PartBuilder(this.home.welcome.shardCount);
    for (const [id, { key, counter, version, absent, speculativeBallot }] of this.items) {
      if (!this.#scannedKeys.has(id)) parts.getPart(key).reads.push(create(wire.ReadSchema, { key, counter, version, absent, speculativeBallot }));
    }
    for (const { prefix, range } of this.#ranges) parts.getPart(prefix).ranges.push(range);
    return parts;
  }

  listSpeculativeItems(): wire.Item[] {
    return [...this.items.values()].filter((item) => item.speculativeBallot !== 0n);
  }

  /** Throws conflictSignal if the read set is stale (S8). The final validation also ends its reservations. */
  async validate(isFinal: boolean): Promise<void> {
    if (this.isEmpty()) return;
    const { requester, reservedKeys, id } = this.state;
    // The writer of a speculative read may not have voted on the other shards yet, so their
    // validation would miss its writes. A first round waits until it has committed.
    const speculative = this.listSpeculativeItems();
    if (speculative.length > 0) await requester.call({ validate: { parts: this.buildParts().build() } });
    for (const item of speculative) this.items.set(getItemId(item), { ...item, speculativeBallot: 0n });
    const transaction = isFinal && reservedKeys.size > 0 ? id : 0n;
    await requester.call({ validate: { parts: this.buildParts().build(), transaction } });
    if (isFinal) this.forgetEndedReservations();
  }

  /** A commit or a final validation ends the reservations of the keys that it reads. */
  forgetEndedReservations(): void {
    for (const key of this.state.reservedKeys) {
      if (this.items.has(key) && !this.#scannedKeys.has(key)) this.state.reservedKeys.delete(key);
    }
  }
}
