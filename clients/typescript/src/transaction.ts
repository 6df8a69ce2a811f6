import { QGraphError, waitSignal } from "./errors.js";
import { checkCount, checkKey, checkName, checkPrefix, checkText, compareKeys, encodeText, findPrefixEnd, isSystemKey, limits, quote } from "./keyspace.js";
import { decodeItem, type GraphObject, newNotFoundError, type Ref } from "./object.js";
import type { ReadSet } from "./reads.js";
import { applyChange, type Bounds, type Change, replacesBody, withAdd, withContent, withRefEdit, WriteSet } from "./writes.js";

export interface ScanOptions {
  /** Skips the keys up to and including this one. Pass the last key of the previous page. */
  after?: string;
  /** The most objects to return. Default: no limit. */
  limit?: number;
}

export interface TraverseOptions {
  /** The labels of the references to follow. Default: all. */
  labels?: readonly string[];
  /** The most references between a root and a result. Default: 1. */
  depth?: number;
  /** The most objects to return. Default: no limit. */
  limit?: number;
}

/** The reads of a transaction. They see its own writes. */
export interface ReadTransaction {
  /** Returns an object, or throws "not_found". */
  get(key: string): Promise<GraphObject>;
  /** Returns an object's value parsed as JSON, or throws "not_found". */
  getJson<T = unknown>(key: string): Promise<T>;
  /** Returns the objects in order, in one round trip or none. An absent object has `exists: false`. */
  getMany<const Keys extends readonly string[]>(keys: Keys): Promise<{ -readonly [Index in keyof Keys]: GraphObject }>;
  /** Returns a counter's value, which is 0 if nothing was ever added to it. */
  getCounter(key: string, counter: string): Promise<bigint>;
  /** Returns the objects whose keys start with prefix, in key order. The prefix must contain a whole `{tag}`. */
  scan(prefix: string, options?: ScanOptions): Promise<GraphObject[]>;
  /** Returns each object that is reached from roots once, in breadth-first order. */
  traverse(roots: readonly string[], options?: TraverseOptions): Promise<GraphObject[]>;
  /** Ends this run, and reruns the function once something that it read has changed. */
  wait(): never;
}

/** A read-write transaction. Writes are buffered until the commit, so they return at once. */
export interface Transaction extends ReadTransaction {
  /** Replaces an object's value and references, or creates it. Its counters stay. */
  put(key: string, value: string | Uint8Array, refs?: readonly Ref[]): void;
  putJson(key: string, value: unknown, refs?: readonly Ref[]): void;
  /** Removes an object and its counters. */
  delete(key: string): void;
  /** Changes a counter without reading it. `update` throws "bound" if the result is outside bounds. */
  add(key: string, counter: string, delta: number | bigint, bounds?: Bounds): void;
  /** Adds a reference unless it is there, without reading the object. */
  addRef(key: string, ref: Ref): void;
  removeRef(key: string, ref: Ref): void;
  /** Runs body, and undoes the writes made meanwhile if it throws. */
  nest<T>(body: (transaction: Transaction) => T | Promise<T>): Promise<T>;
}

const firstValidationReadCount = 500;

/** One execution of a transaction function. */
export class Run implements Transaction {
  readonly writes = new WriteSet();
  startedAtMs = performance.now();
  isRunning = true;
  /** Ends the run whatever the function does: a read failed, or a rerun is due. */
  runError: unknown;
  /** The first refused write. It prevents the commit even if the function catches it. */
  writeError: unknown;
  #readCount = 0;
  #nextValidation = firstValidationReadCount;

  constructor(readonly reads: ReadSet) {}

  async get(key: string): Promise<GraphObject> {
    const [object] = await this.getMany([key]);
    if (!object.exists) throw newNotFoundError(key);
    return object;
  }

  async getJson<T>(key: string): Promise<T> {
    return (await this.get(key)).json<T>();
  }

  async getMany<const Keys extends readonly string[]>(keys: Keys) {
    if (!Array.isArray(keys)) throw new QGraphError("invalid", `keys is of type ${typeof keys}, expected an array`);
    keys.forEach(checkKey);
    return (await this.#read(keys.length, () => this.#loadObjects(keys))) as { -readonly [Index in keyof Keys]: GraphObject };
  }

  async getCounter(key: string, counter: string): Promise<bigint> {
    checkKey(key);
    checkName("counter name", counter, limits.counterNameBytes);
    const change = this.writes.changes.get(key);
    const stored = await this.#read(1, async () => (change?.clearsCounters ? 0n : (await this.reads.loadOne({ key, counter })).counterValue));
    return stored + (change?.adds?.get(counter)?.delta ?? 0n);
  }

  async scan(prefix: string, { after = "", limit = Infinity }: ScanOptions = {}): Promise<GraphObject[]> {
    checkPrefix(prefix);
    checkText("after", after, limits.keyBytes);
    checkCount("limit", limit);
    return this.#read(1, async () => {
      let objects: GraphObject[] = [];
      const end = findPrefixEnd(prefix);
      let start = compareKeys(after, prefix) >= 0 ? `${after}\0` : prefix;
      while (compareKeys(start, end) < 0 && objects.length < limit) {
        const page = await this.reads.scanPage(prefix, start, end, limit - objects.length);
        objects = objects.concat(this.#mergeOwnPuts(page.keys, start, page.end).map((key) => this.#buildObject(key)).filter((object) => object.exists));
        start = page.end;
      }
      return objects.slice(0, limit);
    });
  }

  async traverse(roots: readonly string[], { labels = [], depth = 1, limit = Infinity }: TraverseOptions = {}): Promise<GraphObject[]> {
    roots.forEach(checkKey);
    checkCount("depth", depth);
    checkCount("limit", limit);
    // The walk runs here, so that it respects own writes. One request prefetches what is not local.
    return this.#read(1, async () => {
      let objects: GraphObject[] = [];
      const visited = new Set<string>();
      const visit = (key: string) => !visited.has(key) && visited.size < limit && !isSystemKey(key) && visited.add(key);
      let hasPrefetched = false;
      for (let level = roots.filter(visit), remainingDepth = depth; level.length > 0 && remainingDepth >= 0; remainingDepth--) {
        if (!hasPrefetched && remainingDepth > 0 && !level.every((key) => this.#isLocal(key))) {
          hasPrefetched = true;
          await this.reads.prefetchTraversal(level, labels, remainingDepth, limit - objects.length);
        }
        const levelObjects = await this.#loadObjects(level);
        objects = objects.concat(levelObjects);
        const refs = levelObjects.flatMap((object) => object.refs).filter((ref) => labels.length === 0 || labels.includes(ref.label));
        level = refs.map((ref) => ref.key).filter(visit);
      }
      return objects;
    });
  }

  wait(): never {
    this.#checkRunning();
    throw (this.runError = this.reads.isEmpty() ? new QGraphError("invalid", "wait in a transaction that has read nothing would never return") : waitSignal);
  }

  put(key: string, value: string | Uint8Array, refs: readonly Ref[] = []): void {
    this.#modify(key, (change) => withContent(key, change, typeof value === "string" ? encodeText(value) : value, refs));
  }

  putJson(key: string, value: unknown, refs?: readonly Ref[]): void {
    this.put(key, JSON.stringify(value), refs);
  }

  delete(key: string): void {
    this.#modify(key, () => ({ isDelete: true, clearsCounters: true }));
  }

  add(key: string, counter: string, delta: number | bigint, bounds: Bounds = {}): void {
    this.#modify(key, (change) => withAdd(key, change, counter, delta, bounds));
  }

  addRef(key: string, ref: Ref): void {
    this.#modify(key, (change) => withRefEdit(key, change, ref, false));
  }

  removeRef(key: string, ref: Ref): void {
    this.#modify(key, (change) => withRefEdit(key, change, ref, true));
  }

  async nest<T>(body: (transaction: Transaction) => T | Promise<T>): Promise<T> {
    this.#checkRunning();
    const savepoint = this.writes.getSavepoint();
    const outerWriteError = this.writeError;
    this.writeError = undefined;
    try {
      const result = await body(this);
      if (this.writeError) throw this.writeError;
      return result;
    } catch (error) {
      this.writes.rollBack(savepoint);
      throw error;
    } finally {
      this.writeError = outerWriteError;
    }
  }

  #checkRunning(): void {
    if (this.runError) throw this.runError;
    if (!this.isRunning) throw new QGraphError("transaction_done", "transaction used after its function returned; is an await missing?");
  }

  /** Validates at doubling intervals, so that a loop over inconsistent copies ends (S8). */
  async #read<T>(itemCount: number, load: () => Promise<T>): Promise<T> {
    this.#checkRunning();
    try {
      this.reads.state.requester.deadline.throwIfEnded();
      const needsValidation = this.#readCount >= this.#nextValidation;
      this.#readCount += Math.max(itemCount, 1);
      if (needsValidation) {
        this.#nextValidation = 2 * this.#readCount;
        await this.reads.validate(false);
      }
      return await load();
    } catch (error) {
      this.runError ??= error;
      throw error;
    }
  }

  #isLocal(key: string): boolean {
    return this.reads.items.has(key) || replacesBody(this.writes.changes.get(key)) || this.reads.findLocalItem({ key, counter: "" }) !== undefined;
  }

  /** The result reflects the writes made before the call, even if others follow while it waits. */
  async #loadObjects(keys: readonly string[]): Promise<GraphObject[]> {
    const changes = keys.map((key) => this.writes.changes.get(key));
    await this.reads.load(keys.filter((_, index) => !replacesBody(changes[index])).map((key) => ({ key, counter: "" })));
    return keys.map((key, index) => applyChange(key, changes[index], () => decodeItem(this.reads.items.get(key)!)));
  }

  #buildObject(key: string): GraphObject {
    return applyChange(key, this.writes.changes.get(key), () => decodeItem(this.reads.items.get(key)!));
  }

  #mergeOwnPuts(keys: string[], start: string, end: string): string[] {
    const putKeys = [...this.writes.changes]
      .filter(([key, change]) => change.content && compareKeys(start, key) <= 0 && compareKeys(key, end) < 0)
      .map(([key]) => key);
    return putKeys.length === 0 ? keys : [...new Set([...keys, ...putKeys])].sort(compareKeys);
  }

  #modify(key: string, update: (change: Change) => Change): void {
    this.#checkRunning();
    try {
      checkKey(key);
      if (this.reads.state.isReadOnly) throw new QGraphError("read_only", `write of key ${quote(key)} in a read-only transaction`);
      this.writes.set(key, update(this.writes.changes.get(key) ?? {}));
    } catch (error) {
      this.writeError ??= error;
      throw error;
    }
  }
}
