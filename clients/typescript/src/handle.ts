import { create } from "@bufbuild/protobuf";
import { BoundError, leftBatchSignal, QGraphError, waitSignal } from "./errors.js";
import { encodeJson, modifyJsonText } from "./json.js";
import { checkCount, checkKey, checkName, checkPrefix, checkText, compareKeys, findPrefixEnd, findShard, isMovable, isSystemKey, limits, quote } from "./keyspace.js";
import { decodeItem, encodeContent, GraphObject, newNotFoundError, type Ref } from "./object.js";
import { applyPatch, parsePatch, type PatchOperation } from "./patch.js";
import { decodeTotals, encodeQuery, encodeSum, type Page, type Query, type Totals } from "./query.js";
import type { ReadSet } from "./reads.js";
import type { Run } from "./run.js";
import type { Scope } from "./scope.js";
import type { ScanOptions, Transaction, TraverseOptions } from "./transaction.js";
import * as wire from "./wire.js";
import { applyChange, type Bounds, type Change, hidesOperation, overflowsMemberDelta, replacesBody, withAdd, withContent, withGroup, withRefEdit } from "./writes.js";
import type { WriteSet } from "./writeset.js";

function checkKeys(name: string, keys: readonly string[]): void {
  if (!Array.isArray(keys)) throw new QGraphError("invalid", `${name} is of type ${typeof keys}, expected an array`);
  for (const key of keys) checkKey(key);
}

/** The Transaction that the function of a scope receives. */
export class TransactionHandle implements Transaction {
  readonly #run: Run;
  readonly #reads: ReadSet;
  readonly #scope: Scope;
  readonly #writes: WriteSet;

  constructor(run: Run, scope: Scope) {
    this.#run = run;
    this.#reads = run.reads;
    this.#scope = scope;
    this.#writes = scope.writes;
  }

  async get(key: string): Promise<GraphObject> {
    this.#checkRead(() => checkKey(key));
    return this.#scope.trackRead(() => this.#loadExisting(key));
  }

  async getJson<T>(key: string): Promise<T> {
    this.#checkRead(() => checkKey(key));
    return this.#scope.trackRead(async () => (await this.#loadExisting(key)).json<T>());
  }

  async getMany<const Keys extends readonly string[]>(keys: Keys) {
    this.#checkRead(() => checkKeys("keys", keys));
    const objects = await this.#read(keys.length, () => this.#loadObjects(keys));
    return objects as { -readonly [Index in keyof Keys]: GraphObject };
  }

  async getCounter(key: string, counter: string): Promise<bigint> {
    this.#checkRead(() => {
      checkKey(key);
      checkName("counter name", counter, limits.counterNameBytes);
    });
    return this.#scope.trackRead(async () => {
      const change = this.#writes.getChange(key);
      const loadValue = async () => (change?.clearsCounters ? 0n : (await this.#reads.loadOne({ key, counter })).counterValue);
      const value = (await this.#run.read(1, loadValue)) + (change?.adds?.get(counter)?.delta ?? 0n);
      if (value === BigInt.asIntN(64, value)) return value;
      throw (this.#run.runError ??= new BoundError(key, counter, `counter ${quote(counter)} of ${quote(key)} overflows int64`));
    });
  }

  async scan(prefix: string, options: ScanOptions = {}): Promise<GraphObject[]> {
    const { after, limit } = this.#checkRead(() => {
      const { after = "", limit = Infinity } = options;
      checkPrefix(prefix);
      checkText("after", after, limits.keyBytes);
      checkCount("limit", limit);
      return { after, limit };
    });
    return this.#read(1, async () => {
      let objects: GraphObject[] = [];
      const end = findPrefixEnd(prefix);
      const first = compareKeys(after, prefix) >= 0 ? `${after}\0` : prefix;
      let start = first;
      while (compareKeys(start, end) < 0 && objects.length < limit) {
        const deletedKeys = this.#writes.listKeysBetween(start, end).filter((key) => this.#writes.getChange(key)?.isDelete);
        const page = await this.#reads.scanPage(prefix, start, end, limit - objects.length + deletedKeys.length);
        const keys = this.#mergeOwnPuts(page.keys, start, page.end);
        objects = objects.concat(keys.map((key) => this.#buildObject(key)).filter((object) => object.exists));
        start = page.end;
      }
      this.#reads.viewRun?.recordLimitedScan(findShard(prefix, this.#reads.sessionServer.welcome.shardCount), first, start, end);
      return objects.slice(0, limit);
    });
  }

  async query(query: Query): Promise<Page> {
    let encoded = this.#checkRead(() => encodeQuery(query));
    const { limit = Infinity, keysOnly } = query;
    return this.#scope.trackRead(async () => {
      const page: Page = { keys: [], objects: [], cursor: "" };
      while (page.keys.length < limit) {
        const { keys, cursor } = await this.#readQuery(encoded);
        [page.keys, page.cursor] = [page.keys.concat(keys), cursor];
        if (page.keys.length > limits.readObjects) {
          const message = `the query has over ${limits.readObjects} results; set limit, and read each page in a transaction of its own`;
          throw (this.#run.runError ??= new QGraphError("too_large", message));
        }
        if (cursor === "") break;
        encoded = { ...encoded, cursor, limit: encoded.limit && encoded.limit - BigInt(keys.length) };
      }
      if (!keysOnly && page.keys.length > 0) page.objects = await this.#run.read(page.keys.length, () => this.#loadObjects(page.keys));
      return page;
    });
  }

  async count(query: Query): Promise<number> {
    const encoded = { ...this.#checkRead(() => encodeQuery(query)), countsOnly: true };
    return this.#scope.trackRead(async () => (query.limit === 0 ? 0 : Number((await this.#readQuery(encoded)).count)));
  }

  async sum(query: Query, field: string): Promise<Totals> {
    const encoded = this.#checkRead(() => encodeSum(query, field));
    return this.#scope.trackRead(async () => {
      const { totals } = await this.#readQuery(encoded);
      if (!totals) throw (this.#run.runError ??= new QGraphError("invalid", "a sum needs every server to be upgraded"));
      return decodeTotals(totals);
    });
  }

  async traverse(roots: readonly string[], options: TraverseOptions = {}): Promise<GraphObject[]> {
    const { labels, depth, limit } = this.#checkRead(() => {
      const { labels = [], depth = 1, limit = Infinity } = options;
      checkKeys("roots", roots);
      checkCount("depth", depth);
      checkCount("limit", limit);
      return { labels, depth, limit };
    });
    // The walk runs here, so that it respects own writes. One request prefetches what is not local, or
    // as the first read of a view the whole walk, which then needs no validation.
    return this.#read(1, async () => {
      let objects: GraphObject[] = [];
      const visited = new Set<string>();
      const visit = (key: string) => !visited.has(key) && visited.size < limit && !isSystemKey(key) && visited.add(key);
      let hasPrefetched = false;
      for (let level = roots.filter(visit), remainingDepth = depth; level.length > 0 && remainingDepth >= 0; remainingDepth--) {
        const isMissing = () => remainingDepth > 0 && !level.every((key) => this.#isLocal(key));
        if (!hasPrefetched && (this.#reads.isStartOfView() || isMissing())) {
          hasPrefetched = true;
          await this.#reads.prefetchTraversal(level, labels, remainingDepth, limit - objects.length);
        }
        const levelObjects = await this.#loadObjects(level);
        objects = objects.concat(levelObjects);
        if (remainingDepth > 0) this.#reads.viewRun?.recordFollowedKeys(level, labels, remainingDepth);
        const refs = levelObjects.flatMap((object) => object.refs).filter((ref) => labels.length === 0 || labels.includes(ref.label));
        level = refs.map((ref) => ref.key).filter(visit);
      }
      return objects;
    });
  }

  wait(): never {
    this.#scope.checkUsable();
    const message = "wait in a transaction that has read nothing would never return";
    throw (this.#run.runError = this.#reads.isEmpty() ? new QGraphError("invalid", message) : waitSignal);
  }

  put(key: string, value: string | Uint8Array, refs: readonly Ref[] = []): void {
    this.#modify(key, (change) => {
      if (typeof value === "string") checkText("value", value, Infinity);
      return withContent(key, change, value, refs);
    });
  }

  putJson(key: string, value: unknown, refs: readonly Ref[] = []): void {
    this.#modify(key, (change) => withContent(key, change, encodeJson(value), refs));
  }

  async modifyJson<T>(key: string, modify: (value: T) => T | void): Promise<void> {
    this.#checkRead(() => checkKey(key));
    return this.#scope.trackRead(async () => {
      await this.#run.read(1, () => this.#loadStored([key], [this.#writes.getChange(key)]));
      this.#scope.checkUsable();
      // No await follows, so concurrent modifications of one key each see the previous one's result.
      const text = this.#buildObject(key).text();
      const encode = modifyJsonText(text, modify);
      const current = this.#buildObject(key); // modify may have called addRef or removeRef
      const isUnchanged = current.exists && current.text() === text;
      const update = (change: Change) => {
        if (isUnchanged) return withContent(key, change, encode(), current.refs);
        throw new QGraphError("invalid", `the function of modifyJson has written or deleted the value of its own key ${quote(key)}`);
      };
      this.#modify(key, update);
    });
  }

  async patchJson(key: string, patch: readonly PatchOperation[] | string): Promise<void> {
    let operations: ReturnType<typeof parsePatch>;
    try {
      operations = parsePatch(patch);
    } catch (error) {
      return this.#modify(key, () => {
        throw error;
      });
    }
    this.#checkRead(() => checkKey(key));
    return this.#scope.trackRead(async () => {
      await this.#run.read(1, () => this.#loadStored([key], [this.#writes.getChange(key)]));
      this.#scope.checkUsable();
      // No await follows, so concurrent patches of one key each see the previous one's result.
      const object = this.#buildObject(key);
      const text = applyPatch(operations, object);
      this.#modify(key, (change) => withContent(key, change, text, object.refs));
    });
  }

  delete(key: string): void {
    this.#modify(key, () => ({ isDelete: true, clearsCounters: {} }));
  }

  add(key: string, counter: string, delta: number | bigint, bounds: Bounds = {}): void {
    this.#modify(key, (change) => {
      const next = withAdd(key, change, counter, delta, bounds);
      if (overflowsMemberDelta(this.#reads.batch?.writes.getChange(key), next, counter)) throw leftBatchSignal;
      return next;
    });
  }

  addRef(key: string, ref: Ref): void {
    this.#modify(key, (change) => withRefEdit(key, change, ref, false));
  }

  removeRef(key: string, ref: Ref): void {
    this.#modify(key, (change) => withRefEdit(key, change, ref, true));
  }

  setGroup(key: string, group: string): void {
    this.#modify(key, (change) => withGroup(key, change, group));
  }

  async nest<T>(body: (transaction: Transaction) => T | Promise<T>): Promise<T> {
    return this.#scope.nest((scope) => body(new TransactionHandle(this.#run, scope)));
  }

  /** Runs check on the arguments of a read. Its failure ends the run. */
  #checkRead<T>(check: () => T): T {
    try {
      return check();
    } catch (error) {
      this.#run.runError ??= error;
      throw error;
    }
  }

  #read<T>(itemCount: number, load: () => Promise<T>): Promise<T> {
    return this.#scope.trackRead(() => this.#run.read(itemCount, load));
  }

  #readQuery(query: wire.Query): Promise<wire.QueryResult> {
    return this.#run.read(1, async () => this.#reads.readQuery(query, this.#writes.byteCount === 0 ? [] : await this.#listQueryWrites(query)));
  }

  /** Returns the writes that may change the result of query (H10). An index needs the whole content of an edited object. */
  async #listQueryWrites(query: wire.Query): Promise<wire.Write[]> {
    const needsIndex = query.index !== "" || query.refersTo !== "";
    const changes = [...new Set(this.#writes.listKeys())].filter((key) => !isSystemKey(key)).map((key) => ({ key, ...this.#writes.getChange(key) }));
    const replaced = changes.filter((change) => replacesBody(change) && (needsIndex || change.key.startsWith(query.prefix)));
    const editedKeys = changes.filter((change) => needsIndex && change.lastEdit && !replacesBody(change)).map((change) => change.key);
    const edited = await this.#loadObjects(editedKeys);
    return [
      ...replaced.map(({ key, content, isDelete }) => create(wire.WriteSchema, { key, delete: isDelete, content: needsIndex ? content : undefined })),
      ...edited.map(({ key, exists, value, refs }) => create(wire.WriteSchema, { key, delete: !exists, content: encodeContent(value, refs) })),
    ];
  }

  #isLocal(key: string): boolean {
    return this.#reads.items.has(key) || replacesBody(this.#writes.getChange(key)) || this.#reads.findLocalItem({ key, counter: "" }) !== undefined;
  }

  async #loadExisting(key: string): Promise<GraphObject> {
    const [object] = await this.#run.read(1, () => this.#loadObjects([key]));
    if (!object?.exists) throw newNotFoundError(key);
    return object;
  }

  /** The result reflects the writes made before the call, even if others follow while it waits. */
  async #loadObjects(keys: readonly string[]): Promise<GraphObject[]> {
    const changes = keys.map((key) => this.#writes.getChange(key));
    await this.#loadStored(keys, changes);
    return keys.map((key, index) => this.#applyChange(key, changes[index]));
  }

  /** Loads each of keys, unless the change at the same index makes its stored object irrelevant. */
  #loadStored(keys: readonly string[], changes: (Change | undefined)[]) {
    const storedKeys = keys.filter((_, index) => !replacesBody(changes[index]) || changes[index]!.isInherited);
    return this.#reads.load(storedKeys.map((key) => ({ key, counter: "" })));
  }

  #buildObject(key: string): GraphObject {
    return this.#applyChange(key, this.#writes.getChange(key));
  }

  #applyChange(key: string, change: Change | undefined): GraphObject {
    const stored = this.#reads.items.get(key);
    const object = applyChange(key, change, () => decodeItem(stored!));
    if (!change?.isInherited || !object.exists) return object;
    return this.#reads.batch!.getVersion(key, stored).attachTo(object);
  }

  #mergeOwnPuts(keys: string[], start: string, end: string): string[] {
    const putKeys = this.#writes.listKeysBetween(start, end).filter((key) => this.#writes.getChange(key)?.content);
    return putKeys.length === 0 ? keys : [...new Set([...keys, ...putKeys])].sort(compareKeys);
  }

  #modify(key: string, update: (change: Change) => Change): void {
    this.#scope.checkUsable();
    try {
      if (this.#run.isReadOnly) throw new QGraphError("read_only", `write of key ${quote(String(key))} in a read-only transaction`);
      checkKey(key);
      this.#writes.updateChange(key, update);
      const earlier = this.#reads.batch?.writes.getChange(key);
      const isStored = this.#reads.items.get(key)?.absent === false;
      const next = this.#writes.getChange(key)!;
      // As one write, an earlier member's deletion and a put would keep the group of the stored object.
      const keepsGroup = earlier?.isDelete && next.content && isMovable(key) && !this.#reads.items.get(key)?.absent;
      if (earlier && (keepsGroup || hidesOperation(earlier, next, isStored) || this.#reads.batch!.memberChanges.hidesWrite(earlier, next))) throw leftBatchSignal;
    } catch (error) {
      if (this.#reads.batch) {
        // The earlier members' writes may be the cause.
        this.#reads.state.locker.runsAlone ||= error !== leftBatchSignal;
        throw (this.#run.runError ??= leftBatchSignal);
      }
      this.#scope.writeError ??= error;
      throw error;
    }
  }
}
