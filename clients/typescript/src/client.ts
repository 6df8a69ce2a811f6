import { Admission } from "./admission.js";
import { fetchOutcome, resolveAttempt } from "./attempt.js";
import { FunctionCaller } from "./call.js";
import { ChangeFeed, checkAnnotation } from "./changes.js";
import { type CallOptions, Deadline } from "./deadline.js";
import { QGraphError, ResultDecodeError } from "./errors.js";
import { createIndex, dropIndex, type Index, type IndexStatus, listIndexes } from "./indexes.js";
import { encodeJson } from "./json.js";
import { checkText, encodeText, loadHashFunction } from "./keyspace.js";
import { LockTable } from "./lock.js";
import type { ClientOptions, IdempotentOptions, TransactionOptions } from "./options.js";
import { checkMaxQueueDelay } from "./queuedelay.js";
import { Requester, RetryBudget } from "./requester.js";
import { Router } from "./router.js";
import { Runner } from "./runner.js";
import { dropSchema, listSchemas, type SchemaList, type SchemaOptions, setSchema } from "./schemas.js";
import type { ReadTransaction, Transaction } from "./transaction.js";
import { Watcher } from "./watcher.js";
import type { WatchOptions } from "./watchoptions.js";

/** A connection to a qgraph cluster, with one bounded cache. Any number of calls may overlap. */
export class Client {
  /** Reads the change feed, and manages its consumers. */
  readonly changes: ChangeFeed;
  readonly #router: Router;
  readonly #budget = new RetryBudget();
  readonly #foreground = new Admission(false);
  readonly #background = new Admission(true);
  readonly #locks = new LockTable();
  readonly #timeoutMs: number;
  readonly #maxQueueDelayMs: number | undefined;

  /** Connects to the first server that answers. */
  static async connect(options: ClientOptions): Promise<Client> {
    await loadHashFunction();
    const client = new Client(options);
    await client.#runWithDeadline({ timeoutMs: Infinity }, (deadline) => client.#router.getSessionServer(deadline));
    return client;
  }

  private constructor(options: ClientOptions) {
    this.#timeoutMs = options.timeoutMs ?? 10_000;
    this.#maxQueueDelayMs = checkMaxQueueDelay(options.maxQueueDelayMs);
    this.#router = new Router(options);
    this.changes = new ChangeFeed(this.#router, this.#budget, this.#timeoutMs);
  }

  /**
   * Runs body as one strictly serializable transaction and returns its result once it has committed.
   * The body is rerun after a conflict, so it must have no side effects. PendingError means that
   * the outcome is unknown; every other error means that the transaction will never commit.
   */
  update<T>(body: (transaction: Transaction) => T | Promise<T>, options: IdempotentOptions): Promise<T | undefined>;
  update<T>(body: (transaction: Transaction) => T | Promise<T>, options?: TransactionOptions): Promise<T>;
  update<T>(body: (transaction: Transaction) => T | Promise<T>, options: Partial<IdempotentOptions> = {}): Promise<T | undefined> {
    return this.#runTransaction(false, body, options, options.idempotencyKey);
  }

  /** Runs body as a read-only transaction. Its result is returned only if all its reads were current. */
  view<T>(body: (transaction: ReadTransaction) => T | Promise<T>, options: TransactionOptions = {}): Promise<T> {
    return this.#runTransaction(true, body, options) as Promise<T>;
  }

  /**
   * Runs the deployed function `name` as one transaction, on the server that leads the object `key`, and returns its
   * result. It fails as `update` does, or with a FunctionError. A repeated idempotency key returns the first result.
   */
  call(name: string, key: string, argument: string | Uint8Array = "", options: Partial<IdempotentOptions> = {}): Promise<Uint8Array> {
    return this.#runWithDeadline(options, async (deadline) => {
      if (typeof argument !== "string" && !ArrayBuffer.isView(argument)) {
        throw new QGraphError("invalid", "argument is neither a string nor a Uint8Array; see callJson");
      }
      if (typeof argument === "string") checkText("argument", argument, Infinity);
      const encoded = typeof argument === "string" ? encodeText(argument) : new Uint8Array(argument);
      const input = { name, key, argument: encoded, idempotencyKey: options.idempotencyKey, annotation: checkAnnotation(options.annotation) };
      const result = await new FunctionCaller(this.#createRequester(deadline, options), input).execute();
      const stats = { attempts: result.runCount, cacheHits: 0, cacheMisses: 0, replayed: result.isReplayed, conflicts: [] };
      if (options.onStats) queueMicrotask(() => options.onStats?.(stats));
      return result.value.slice();
    });
  }

  /** Is `call` with an argument and a result in JSON. An empty result is undefined. A ResultDecodeError means that the call has committed. */
  async callJson<T = unknown>(name: string, key: string, argument: unknown = null, options?: Partial<IdempotentOptions>): Promise<T> {
    const result = await this.call(name, key, encodeJson(argument), options);
    try {
      return (result.length === 0 ? undefined : JSON.parse(new TextDecoder("utf-8", { fatal: true }).decode(result))) as T;
    } catch (cause) {
      throw new ResultDecodeError(result, cause);
    }
  }

  /** Is `resolve` for the PendingError of a call. It returns the result, or undefined if the call has not committed. */
  async resolveCall(attempt: string, options: CallOptions = {}): Promise<Uint8Array | undefined> {
    const outcome = await this.#runWithDeadline(options, (deadline) => fetchOutcome(this.#router, attempt, deadline));
    return outcome.committed ? new Uint8Array(outcome.call?.value ?? []) : undefined;
  }

  /** Returns whether the attempt of a PendingError committed, and waits until that is known. */
  resolve(attempt: string, options: CallOptions = {}): Promise<boolean> {
    return this.#runWithDeadline(options, (deadline) => resolveAttempt(this.#router, attempt, deadline));
  }

  /** Returns a watcher. The watch starts with the iteration, and its first frame includes every earlier commit or, for a live query, those that this client has seen. */
  watch(options: WatchOptions): Watcher {
    return new Watcher(this.#router, this.#budget, options);
  }

  /**
   * Declares an index, and returns once it is ready; by default without a timeout. Writers go on meanwhile. It changes nothing
   * if an equal index exists, and throws a UniqueViolationError if existing objects violate it. It needs the admin right.
   */
  createIndex(index: Index, options: CallOptions = {}): Promise<void> {
    return this.#runWithDeadline({ timeoutMs: Infinity, ...options }, (deadline) => createIndex(this.#createRequester(deadline, {}), index));
  }

  /** Returns the indexes whose prefixes the client may read, in order of creation. */
  listIndexes(options: CallOptions = {}): Promise<IndexStatus[]> {
    return this.#runWithDeadline(options, (deadline) => listIndexes(this.#createRequester(deadline, {})));
  }

  /** Removes an index, and returns once no writer maintains it. It needs the admin right. */
  dropIndex(name: string, options: CallOptions = {}): Promise<void> {
    return this.#runWithDeadline(options, (deadline) => dropIndex(this.#createRequester(deadline, {}), name));
  }

  /**
   * Declares or replaces the JSON Schema, or its text, of the objects whose keys start with `prefix`, and returns once it is in force.
   * A write that violates it then fails with "invalid", and `listSchemas` has the check of the existing objects. It needs the admin right.
   */
  setSchema(prefix: string, schema: object | boolean | string, options: SchemaOptions = {}): Promise<void> {
    return this.#runWithDeadline(options, (deadline) => setSchema(this.#createRequester(deadline, {}), prefix, schema, options.expectedVersion));
  }

  /** Returns the schemas whose prefixes the client may read. */
  listSchemas(options: CallOptions = {}): Promise<SchemaList> {
    return this.#runWithDeadline(options, (deadline) => listSchemas(this.#createRequester(deadline, {})));
  }

  /** Removes the schema of `prefix`, and returns once no shard enforces it. It needs the admin right. */
  dropSchema(prefix: string, options: SchemaOptions = {}): Promise<void> {
    return this.#runWithDeadline(options, (deadline) => dropSchema(this.#createRequester(deadline, {}), prefix, options.expectedVersion));
  }

  /** Closes the connection. Calls in progress fail with "closed" or PendingError. */
  close(): void {
    this.#router.close();
  }

  #runTransaction<T>(isReadOnly: boolean, body: (transaction: Transaction) => T | Promise<T>, options: TransactionOptions, idempotencyKey?: string) {
    return this.#runWithDeadline(options, async (deadline) => {
      const runner = new Runner(this.#createRequester(deadline, options), this.#locks, isReadOnly, body, idempotencyKey, checkAnnotation(options.annotation));
      try {
        runner.requester.slot = await (options.background ? this.#background : this.#foreground).admit(deadline, runner.requester.maxQueueDelayMs);
        return await runner.execute();
      } finally {
        runner.requester.slot?.finish();
        // An exception of the callback must not replace the transaction's result.
        if (options.onStats) queueMicrotask(() => options.onStats?.(runner.stats));
      }
    });
  }

  #createRequester(deadline: Deadline, options: TransactionOptions): Requester {
    const isBackground = Boolean(options.background);
    const maxQueueDelayMs = checkMaxQueueDelay(options.maxQueueDelayMs) ?? this.#maxQueueDelayMs ?? (isBackground ? Infinity : undefined);
    return Object.assign(new Requester(this.#router, deadline, this.#budget), { isBackground, maxQueueDelayMs });
  }

  async #runWithDeadline<T>(options: CallOptions, call: (deadline: Deadline) => Promise<T>): Promise<T> {
    const deadline = new Deadline(options.timeoutMs ?? this.#timeoutMs, options.signal);
    try {
      return await call(deadline);
    } finally {
      deadline.dispose();
    }
  }
}
