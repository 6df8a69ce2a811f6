import type { Batch, Member } from "./batch.js";
import type { Connection } from "./connection.js";
import type { ShardRange } from "./consistent.js";
import { conflictSignal, QGraphError } from "./errors.js";
import { findShard, limits } from "./keyspace.js";
import type { AdvisoryLock, Locker } from "./lock.js";
import { decodeItem, type Ref } from "./object.js";
import { Locations } from "./locations.js";
import type { Stats } from "./options.js";
import { PartBuilder } from "./parts.js";
import { getQueryId, listRanges } from "./query.js";
import { getItemId, type ItemName, type Requester } from "./requester.js";
import { type View, ViewRun } from "./view.js";
import * as wire from "./wire.js";

/** What the runs of one transaction share. */
export interface TransactionState {
  readonly id: bigint;
  readonly isReadOnly: boolean;
  readonly stats: Stats;
  /** Set if isReadOnly is. */
  readonly view?: View | undefined;
  readonly locker: Locker;
  readonly annotation?: string | undefined;
  /** Set during the transaction's turn in a batch. */
  member?: Member | undefined;
  requester: Requester;
  priority: bigint;
}

/** What one run has read. The first copy of an item stays, so that reads are repeatable. */
export class ReadSet {
  readonly items = new Map<string, wire.Item>();
  readonly scannedKeys = new Set<string>(); // validated by their ranges
  readonly ranges: ShardRange[] = [];
  /** The first page of each scan, which the grant of an advisory lock brings. */
  readonly scans: { shard: number; start: string; end: string; limit: number }[] = [];
  readonly locations: Locations;
  readonly #prefetched = new Map<string, wire.Item>();
  /** The number of the call of load that added each item. */
  readonly #loadNumbers = new Map<string, number>();
  #loadCount = 0;
  /** The first objects of a read-write run that were not cached. */
  readonly #fetchedKeys: string[] = [];
  readonly #lock: AdvisoryLock | undefined;
  /** Has the reads and writes of the earlier members. */
  readonly batch: Batch | undefined;
  readonly viewRun: ViewRun | undefined;

  constructor(
    readonly state: TransactionState,
    readonly sessionServer: Connection,
  ) {
    this.#lock = state.requester.lock;
    this.batch = state.member?.batch;
    state.requester.locations = this.locations = this.batch?.reads.locations ?? new Locations(sessionServer);
    this.viewRun = state.view && new ViewRun(state.view, this);
  }

  /** Reports whether there is no counter and no range, which a grant does not compare. */
  hasOnlyBodies(): boolean {
    return this.ranges.length === 0 && [...this.items.values()].every((item) => item.counter === "");
  }

  /** Gives the copies of keys a version that no object has. */
  markStale(keys: Iterable<string>): void {
    for (const key of keys) {
      const item = this.items.get(key);
      if (item) this.items.set(key, { ...item, version: 0n, absent: false });
    }
  }

  /** Returns the copies that a grant has compared, or has no reason to doubt. */
  listReusableItems(): wire.Item[] {
    const isReusable = (item: wire.Item) => item.counter === "" && item.version !== 0n && !this.scannedKeys.has(item.key);
    return [...this.items.values()].filter(isReusable);
  }

  /** Returns the label and the source key of references that led to a later read, one per object. */
  listFollowedRefs(): Ref[] {
    return [...this.items.values()].slice(0, limits.followedRefs).flatMap((item) => {
      const loadNumber = this.#loadNumbers.get(item.key) ?? 0;
      if (item.counter !== "" || loadNumber === this.#loadCount) return [];
      const followed = decodeItem(item).refs.find((ref) => (this.#loadNumbers.get(ref.key) ?? 0) > loadNumber);
      return followed ? { label: followed.label, key: item.key } : [];
    });
  }

  /** Tells the client which references of the fetched objects have led to later requests on their shards. */
  reportFollowedRefs(): void {
    const { referents } = this.state.requester.router;
    if ((this.#loadCount < 2 && referents.selection.referentLabels.length === 0) || !referents.shouldSample()) return;
    const keys = this.#fetchedKeys.filter((key) => this.items.has(key));
    for (const referrer of keys) {
      const isLater = (key: string) => this.#loadNumbers.get(key)! > this.#loadNumbers.get(referrer)!;
      const isFollowed = (key: string) => keys.includes(key) && isLater(key) && this.locations.findShard(key) === this.locations.findShard(referrer);
      referents.scoreReferences(decodeItem(this.items.get(referrer)!).refs, isFollowed);
    }
  }

  /** Adds the reads of other. It returns false if they have another version of an item. */
  merge(other: ReadSet): boolean {
    for (const [id, item] of other.items) {
      const known = this.items.get(id);
      if (known && (known.version !== item.version || known.absent !== item.absent)) return false;
      if (!known) this.items.set(id, item);
      if (!known && other.scannedKeys.has(id)) this.scannedKeys.add(id);
    }
    for (const range of other.ranges) this.ranges.push(range);
    return true;
  }

  isEmpty(): boolean {
    return this.items.size === 0 && this.ranges.length === 0;
  }

  hasItem(name: ItemName): boolean {
    return this.items.has(getItemId(name));
  }

  /** Reports whether a traversal or a query would be the first read of a view. */
  isStartOfView(): boolean {
    return this.viewRun?.set.size === 0 && this.isEmpty();
  }

  #addItem(item: wire.Item): void {
    const id = getItemId(item);
    this.items.set(id, item);
    this.locations.recordItem(item);
    if (this.viewRun && this.viewRun.set.items.get(id) !== item) this.viewRun.needsValidation = true;
  }

  /** Offers fresh items to later reads, without adding them to the read set. */
  prefetch(items: wire.Item[]): void {
    for (const item of items) this.#prefetched.set(getItemId(item), item);
  }

  /** A stale copy would waste a lock, so a run that has one skips hot copies, and the whole cache if it has wasted one. */
  findLocalItem(name: ItemName): wire.Item | undefined {
    const id = getItemId(name);
    const fresh = this.viewRun?.set.items.get(id) ?? this.batch?.reads.items.get(id) ?? this.#lock?.items.get(id);
    if (fresh || this.#lock?.grant.staleKeys.includes(name.key)) return fresh;
    if (this.#prefetched.has(id) || name.counter !== "") return this.#prefetched.get(id);
    const cached = this.sessionServer.cache.lookUp(name.key);
    const isInLockedGroup = this.batch && cached?.location === this.batch.retainingShard + 1;
    return this.#lock && (cached?.hot || isInLockedGroup || this.state.locker.grantCount > 1) ? undefined : cached;
  }

  /** Adds the named items to the read set, with one round trip for those that are not local. */
  async load(names: ItemName[], bypassCache = false): Promise<void> {
    const { stats, isReadOnly, requester } = this.state;
    const missing = new Map<string, ItemName>();
    this.#checkSize(names);
    this.#loadCount++;
    for (const name of names) {
      const id = getItemId(name);
      if (this.items.has(id)) continue;
      if (!isReadOnly) this.#loadNumbers.set(id, this.#loadCount);
      const item = bypassCache && !this.#lock ? undefined : this.findLocalItem(name);
      if (item) this.#addItem(item);
      else missing.set(id, name);
      const isFetched = !item || this.#prefetched.has(id);
      if (name.counter === "") stats[isFetched ? "cacheMisses" : "cacheHits"]++;
      if (name.counter === "" && isFetched && !isReadOnly && this.#fetchedKeys.length < limits.followedRefs) this.#fetchedKeys.push(id);
    }
    if (missing.size === 0) return;
    const options = isReadOnly ? undefined : { isForUpdate: true, transaction: this.#lock?.id, onReferents: (items: wire.Item[]) => this.prefetch(items) };
    const fetched = await requester.readItems([...missing.values()], options);
    this.#checkSize(fetched); // concurrent reads may have added items
    for (const item of fetched) {
      if (!this.items.has(getItemId(item))) this.#addItem(item);
    }
  }

  async loadOne(name: ItemName, bypassCache = false): Promise<wire.Item> {
    await this.load([name], bypassCache);
    return this.items.get(getItemId(name))!;
  }

  async prefetchTraversal(roots: string[], labels: readonly string[], depth: number, objectCount: number): Promise<void> {
    const limit = Math.min(objectCount, limits.keysPerRead);
    const traverse = { keys: roots.slice(0, limit), labels: [...labels], depth: Math.min(depth, limit), limit, prefersAtomic: this.isStartOfView() };
    const { items, isAtomic } = await this.state.requester.call({ case: "traverse", value: { ...traverse, transaction: this.#lock?.id } });
    if (!isAtomic || !this.viewRun?.adoptItems(items)) this.prefetch(items);
  }

  /** Returns one page of query, which reflects writes. Its ranges join the read set, and its objects are prefetched. */
  async readQuery(query: wire.Query, writes: wire.Write[]): Promise<wire.QueryResult> {
    const { viewRun } = this;
    const id = getQueryId(query);
    let answered = viewRun?.set.queries.get(id);
    if (!answered) {
      const value = { query, writes, prefersAtomic: this.isStartOfView(), transaction: this.#lock?.id };
      const { query: result, items, isAtomic } = await this.state.requester.call({ case: "query", value });
      answered = { id, query, result: result! };
      if (isAtomic && viewRun?.adoptItems(items)) {
        viewRun.set.queries.set(id, answered);
      } else {
        this.prefetch(items);
        if (viewRun) [viewRun.newRanges, viewRun.needsValidation] = [viewRun.newRanges.concat(listRanges(result!.parts)), true];
      }
    }
    if (!viewRun?.queries.has(answered)) for (const range of listRanges(answered.result.parts)) this.ranges.push(range);
    viewRun?.queries.add(answered);
    return answered.result;
  }

  /** Scans from start towards end, and returns the keys found and the end of the range that was covered. */
  async scanPage(prefix: string, start: string, end: string, limit: number): Promise<{ keys: string[]; end: string }> {
    const shard = findShard(prefix, this.sessionServer.welcome.shardCount);
    const { viewRun } = this;
    const isFirstPage = this.ranges.at(-1)?.range.end !== start;
    if (isFirstPage && this.scans.length < limits.lockedScans) this.scans.push({ shard, start, end, limit: Math.min(limit, limits.keysPerRead) });
    const localPage = (viewRun?.set ?? this.#lock)?.scanPage(shard, start, end, limit);
    const { items, range } = localPage ?? (await this.state.requester.scan(shard, start, end, limit));
    this.#checkSize(items);
    this.ranges.push({ shard, range });
    if (viewRun && !localPage) {
      viewRun.newRanges.push({ shard, range });
      viewRun.needsValidation = true;
    }
    let isOutdated = false;
    for (const item of items) {
      const known = this.items.get(item.key);
      if (known) {
        isOutdated ||= known.version !== item.version || known.absent;
        continue;
      }
      this.items.set(item.key, item);
      this.scannedKeys.add(item.key);
      this.state.stats.cacheMisses++;
    }
    if (isOutdated) {
      this.state.requester.conflictCount++;
      await viewRun?.validate(); // the rerun needs a consistent set
      throw conflictSignal;
    }
    return { keys: items.map((item) => item.key), end: range.end };
  }

  /** Must precede the addition of names, so that a run that has exceeded the limit can still be validated. */
  #checkSize(names: readonly ItemName[]): void {
    if (this.items.size + names.length <= limits.readObjects) return;
    const count = this.items.size + new Set(names.map(getItemId).filter((id) => !this.items.has(id))).size;
    if (count > limits.readObjects) throw new QGraphError("too_large", `the transaction reads ${count} objects; the limit is ${limits.readObjects}`);
  }

  dropCachedCopies(): void {
    for (const { key } of this.items.values()) this.sessionServer.cache.invalidateCopy(key);
  }

  buildParts(): PartBuilder {
    return new PartBuilder(this.locations).addReads(this);
  }

  listSpeculativeItems(): wire.Item[] {
    return [...this.items.values()].filter((item) => item.speculativeBallot !== 0n);
  }

  /** Throws conflictSignal if the read set is stale (S8). The final validation also ends its advisory locks. */
  async validate(isFinal: boolean): Promise<void> {
    if (this.isEmpty()) return;
    const { requester } = this.state;
    // The writer of a speculative read may not have voted on the other shards yet, so their
    // validation would miss its writes. A first round waits until it has committed.
    const speculative = this.listSpeculativeItems();
    if (speculative.length > 0) await requester.call({ case: "validate", value: { parts: this.buildParts().build() } });
    for (const item of speculative) this.items.set(getItemId(item), { ...item, speculativeBallot: 0n });
    const transaction = isFinal ? (requester.lock?.id ?? 0n) : 0n;
    await requester.call({ case: "validate", value: { parts: this.buildParts().build(), transaction } });
    if (isFinal) requester.lock = undefined;
  }
}
