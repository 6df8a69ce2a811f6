import { resolveAttempt } from "./attempt.js";
import { type CallOptions, Deadline } from "./deadline.js";
import { loadHashFunction } from "./keyspace.js";
import type { ClientOptions, IdempotentOptions, TransactionOptions } from "./options.js";
import { Requester, RetryBudget } from "./requester.js";
import { Router } from "./router.js";
import { Runner } from "./runner.js";
import type { ReadTransaction, Transaction } from "./transaction.js";
import { Watcher, type WatchOptions } from "./watcher.js";

/** A connection to a qgraph cluster, with one bounded cache. Any number of calls may overlap. */
export class Client {
  readonly #router: Router;
  readonly #budget = new RetryBudget();
  readonly #timeoutMs: number;

  /** Connects to the first server that answers. */
  static async connect(options: ClientOptions): Promise<Client> {
    await loadHashFunction();
    const client = new Client(options);
    await client.#runWithDeadline({ timeoutMs: Infinity }, (deadline) => client.#router.getHome(deadline));
    return client;
  }

  private constructor(options: ClientOptions) {
    this.#router = new Router(options);
    this.#timeoutMs = options.timeoutMs ?? 10_000;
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

  /** Returns whether the attempt of a PendingError committed, and waits until that is known. */
  resolve(attempt: string, options: CallOptions = {}): Promise<boolean> {
    return this.#runWithDeadline(options, (deadline) => resolveAttempt(this.#router, attempt, deadline));
  }

  /** Returns a watcher. The watch starts with the iteration, and its first frame includes every earlier commit. */
  watch(options: WatchOptions): Watcher {
    return new Watcher(this.#router, this.#budget, options);
  }

  /** Closes the connection. Calls in progress fail with "closed" or PendingError. */
  close(): void {
    this.#router.close();
  }

  #runTransaction<T>(isReadOnly: boolean, body: (transaction: Transaction) => T | Promise<T>, options: TransactionOptions, idempotencyKey?: string) {
    return this.#runWithDeadline(options, async (deadline) => {
      const runner = new Runner(new Requester(this.#router, deadline, this.#budget), isReadOnly, body, idempotencyKey);
      try {
        return await runner.execute();
      } finally {
        // An exception of the callback must not replace the transaction's result.
        if (options.onStats) queueMicrotask(() => options.onStats?.(runner.stats));
      }
    });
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
