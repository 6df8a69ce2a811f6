import { create, fromBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { requireCompletion } from "./completion.js";
import { type CallOptions, Deadline } from "./deadline.js";
import { conflictSignal, hasCode, QGraphError } from "./errors.js";
import { checkCount, checkKey, checkName, checkText, limits } from "./keyspace.js";
import { decodeObject, type GraphObject } from "./object.js";
import { drawRandom } from "./random.js";
import { Requester, type RetryBudget } from "./requester.js";
import type { Router } from "./router.js";
import * as wire from "./wire.js";

/** What one transaction has done to one object, in the order of the fields. */
export interface Change {
  readonly key: string;
  /** The object was deleted, with its counters. */
  readonly deleted: boolean;
  /** The new value and references, if they were written. */
  readonly object?: GraphObject;
  /** The amount added to each counter. */
  readonly adds: ReadonlyMap<string, bigint>;
  /** The value and references that were deleted or replaced, with version 0, or null for a creation. Undefined unless the retention keeps them. */
  readonly previous?: GraphObject | null;
}

/** One transaction of the change feed. */
export interface CommittedTransaction {
  /** The position just after it. Cursors of one cluster sort as strings. */
  readonly cursor: string;
  /** On the clock of the server that received the commit. */
  readonly time: Date;
  readonly principal: string;
  /** The `annotation` of the update or call, or "". Only the principal vouches for it. */
  readonly annotation: string;
  /** The index of the partition whose changes it has, or 0 without partitions. */
  readonly partition: number;
  /** In key order. */
  readonly changes: Change[];
}

export interface ChangesOptions extends CallOptions {
  /** A cursor, "earliest" or "latest". It is required, unless `since` is set. */
  after?: string;
  /** A cursor at which the feed ends. */
  through?: string;
  /** Omits the transactions with an earlier time. Without `after`, the read fails with "cursor_expired" unless all later ones are retained. */
  since?: Date;
  /** Selects the changes of one key. Servers find them by an index. */
  key?: string;
  /** Selects the changes of the keys in one partition, from 0 to `partitions` - 1. */
  partition?: number;
  /** At most 256. Default: 1. */
  partitions?: number;
  /** Omits the changes of these prefixes, even if `prefixes` selects them. */
  excludedPrefixes?: string[];
  /** Default: every key that the client may read. */
  prefixes?: string[];
  /** The most transactions in a page. Default: about 1 MiB of them. */
  limit?: number;
  /** How long to wait for a first transaction, at most 20 s. Default: 0. */
  waitMs?: number;
}

export interface ChangePage {
  readonly transactions: CommittedTransaction[];
  /** Where the next read starts. */
  readonly cursor: string;
  /** If false, `cursor` follows every transaction that had committed before the read, or has reached `through`. */
  readonly hasMore: boolean;
}

export interface ConsumerOptions extends CallOptions {
  /** A cursor, "earliest" or "latest", which is the default. */
  after?: string;
  /** Default: every key. */
  prefixes?: string[];
  excludedPrefixes?: string[];
  /** Up to 256, each with its own cursor and batch. A transaction comes in each partition that has one of its keys, with only those. Default: 1. */
  partitions?: number;
  /** Lets several workers hold batches at once. Order is then kept only between transactions that change the same key. */
  shared?: boolean;
  /** The principal that may use the consumer. Only an administrator may name another than itself. */
  owner?: string;
}

export interface Consumer {
  readonly name: string;
  readonly owner: string;
  readonly prefixes: string[];
  readonly excludedPrefixes: string[];
  readonly shared: boolean;
  readonly partitions: number;
  /** Every transaction through it is acknowledged, in every partition. */
  readonly cursor: string;
  /** The time from `cursor` to the cluster's last commit. */
  readonly lagMs: number;
  /** Changes after `cursor` are no longer retained. */
  readonly expired: boolean;
}

export interface ConsumeOptions {
  /** The most transactions in a batch. Default: 100. */
  limit?: number;
  /** The indexes of the partitions to consume. Default: all. */
  partitions?: number[];
  /** Ends `consume` with the error "aborted". */
  signal?: AbortSignal;
}

type BatchHandler = (batch: CommittedTransaction[]) => void | Promise<void>;

type FeedOperation = Omit<Extract<MessageInitShape<typeof wire.FeedRequestSchema>, { $typeName?: undefined }>, "caller">;

const pollWaitMs = 10_000;
const maxWaitMs = 20_000;
const leaseMs = 10_000;
const outageDelayMs = 250;
const retryTimeoutMs = 2500;
const maxAnnotationBytes = 1024;

/** @internal */
export function checkAnnotation(annotation = ""): string {
  if (annotation !== "") checkText("annotation", annotation, maxAnnotationBytes);
  return annotation;
}

function decodeChange({ key, isDeleted, isWritten, content, version, adds, previous: body }: wire.FeedChange): Change {
  const object = isWritten ? decodeObject(key, content, version) : undefined;
  const previous = body && (body.exists ? decodeObject(key, body.content, 0n) : null);
  return { key, deleted: isDeleted, object, previous, adds: new Map(adds.map(({ counter, delta }) => [counter, delta])) };
}

function decodeTransactions(page: wire.FeedPage, partition: number): CommittedTransaction[] {
  return page.transactions.map(({ cursor, wallTimeUs, principal, annotation, changes }) => ({
    cursor,
    time: new Date(Number(wallTimeUs / 1000n)),
    principal,
    annotation,
    partition,
    changes: changes.map(decodeChange),
  }));
}

function decodeConsumer({ name, owner, prefixes, excludedPrefixes, isShared, partitionCount, cursor, lagMs, isExpired }: wire.Consumer): Consumer {
  return { name, owner, prefixes, excludedPrefixes, shared: isShared, partitions: partitionCount || 1, cursor, lagMs: Number(lagMs), expired: isExpired };
}

function checkPrefixes(prefixes: string[] = []): string[] {
  if (!Array.isArray(prefixes)) throw new QGraphError("invalid", "prefixes is not an array");
  for (const prefix of prefixes) checkText("prefix", prefix, limits.keyBytes);
  return prefixes;
}

function convertCount(name: string, count = 0): number {
  checkCount(name, count);
  return Math.min(count, 2 ** 32 - 1);
}

function buildRead(options: ChangesOptions, waitMs: number): wire.ReadFeedRequest {
  const { since, key, through, after = since && "" } = options;
  checkText("after", after!, limits.keyBytes);
  if (through !== undefined) checkName("through", through, limits.keyBytes);
  if (key !== undefined) checkKey(key);
  if (since !== undefined && !(since instanceof Date && Number.isFinite(since.getTime()))) throw new QGraphError("invalid", "since is not a valid Date");
  return create(wire.ReadFeedRequestSchema, {
    after,
    through,
    key,
    sinceUs: since && (BigInt(Math.max(since.getTime(), 0)) * 1000n || 1n),
    prefixes: checkPrefixes(options.prefixes),
    excludedPrefixes: checkPrefixes(options.excludedPrefixes),
    partitionIndex: convertCount("partition", options.partition),
    partitionCount: convertCount("partitions", options.partitions),
    limit: convertCount("limit", options.limit),
    waitMs,
  });
}

/** A server before cluster version 3 ignores the fields that it does not know. */
function checkVersion3(response: wire.FeedResponse, isNeeded: boolean): void {
  if (isNeeded && !response.hasVersion3) {
    throw new QGraphError("invalid", "partitions and the selection of changes by key, time or excluded prefix need cluster version 3; finish the upgrade first");
  }
}

/** Repeats a request that is unavailable within retryTimeoutMs, because a server does not wait for a leader of the consumers' shard. */
async function sendRequest(requester: Requester, value: MessageInitShape<typeof wire.FeedRequestSchema>, poll = { waitMs: 0 }): Promise<wire.Response> {
  for (const endMs = performance.now() + retryTimeoutMs; ; await requester.backOffAfterFailover()) {
    try {
      return await requester.call({ case: "feed", value }, poll);
    } catch (error) {
      if (!hasCode(error, "unavailable") || performance.now() >= endMs) throw error;
    }
  }
}

/** Every committed transaction, whole, in an order that respects dependencies. An administrator has to enable it first. */
export class ChangeFeed {
  readonly #router: Router;
  readonly #budget: RetryBudget;
  readonly #timeoutMs: number;

  /** @internal */
  constructor(router: Router, budget: RetryBudget, timeoutMs: number) {
    this.#router = router;
    this.#budget = budget;
    this.#timeoutMs = timeoutMs;
  }

  /** Returns the transactions after a cursor. It fails with "cursor_expired" if some are no longer retained. */
  async read(options: ChangesOptions): Promise<ChangePage> {
    checkCount("waitMs", options.waitMs ?? 0);
    const waitMs = Math.min(options.waitMs ?? 0, maxWaitMs);
    // A repetition during the wait would start at a later position.
    if (options.after === "latest" && waitMs > 0) {
      const startMs = performance.now();
      const first = await this.read({ ...options, waitMs: 0 });
      const timeoutMs = options.timeoutMs && Math.max(Math.ceil(options.timeoutMs - (performance.now() - startMs)), 1);
      return first.transactions.length > 0 ? first : this.read({ ...options, after: first.cursor, timeoutMs });
    }
    const read = buildRead(options, waitMs);
    const response = await this.#send({ read }, options, read);
    checkVersion3(response, Boolean(read.partitionCount > 1 || read.through || read.key || read.sinceUs || read.excludedPrefixes.length));
    const page = fromBinary(wire.FeedPageSchema, response.page);
    return { transactions: decodeTransactions(page, read.partitionIndex), cursor: page.cursor, hasMore: page.hasMore };
  }

  /** Yields the transactions after a cursor, and then new ones until `through`. It waits while servers are unavailable. */
  async *follow({ after, ...options }: Omit<ChangesOptions, "waitMs" | "timeoutMs">): AsyncGenerator<CommittedTransaction> {
    for (let waitMs = 0; ; waitMs = pollWaitMs) {
      const page = await this.#outlastOutages(options.signal, () => this.read({ ...options, after, waitMs, timeoutMs: Infinity }));
      yield* page.transactions;
      if (options.through !== undefined && !page.hasMore) return;
      after = page.cursor;
    }
  }

  /** Creates a consumer. If it exists with the same prefixes, `shared` and `partitions`, it keeps its cursor. */
  createConsumer(name: string, options: ConsumerOptions = {}): Promise<Consumer> {
    return this.#putConsumer(name, options, false);
  }

  /** Creates a consumer, or replaces it and its cursor. */
  resetConsumer(name: string, options: ConsumerOptions = {}): Promise<Consumer> {
    return this.#putConsumer(name, options, true);
  }

  async deleteConsumer(name: string, options: CallOptions = {}): Promise<void> {
    await this.#sendChange({ deleteConsumer: name }, options); // with a currentVersion too, the consumer that it had found is gone
  }

  /** Returns the consumers that the client may use, by name. */
  async listConsumers(options: CallOptions = {}): Promise<Consumer[]> {
    return (await this.#send({ listConsumers: true }, options)).consumers.map(decodeConsumer);
  }

  /**
   * Passes the consumer's transactions to handle, one batch after another, and acknowledges a batch when handle has
   * returned. Delivery is at least once. It waits while servers are unavailable, and ends only by throwing, for
   * example the error of handle, whose batch is then delivered again. The batches of different partitions are handled concurrently.
   */
  async consume(name: string, handle: BatchHandler, options: ConsumeOptions = {}): Promise<never> {
    for (const partition of options.partitions ?? []) checkCount("partition", partition);
    for (let partitionCount = 1; ; ) {
      const stop = new AbortController();
      const partitions = options.partitions?.length ? [...new Set(options.partitions)] : Array.from({ length: partitionCount }, (_, index) => index);
      const workers = partitions.map((partition) => {
        const signal = AbortSignal.any(options.signal ? [options.signal, stop.signal] : [stop.signal]); // Node.js warns of many listeners on one
        return this.#consumePartition({ consumer: name, partition: convertCount("partition", partition), partitionCount }, handle, { ...options, signal });
      });
      try {
        partitionCount = await Promise.race(workers);
      } finally {
        stop.abort();
        await Promise.allSettled(workers);
      }
    }
  }

  /** Returns the consumer's count of partitions, once that differs from the expected one. */
  async #consumePartition(target: { consumer: string; partition: number; partitionCount: number }, handle: BatchHandler, options: ConsumeOptions): Promise<number> {
    const { signal } = options;
    const { consumer: name, partition } = target;
    for (;;) {
      const receipt = drawRandom() | 1n;
      const limit = convertCount("limit", options.limit);
      const sendReceive = () => {
        const receive = { ...target, limit, waitMs: pollWaitMs, leaseMs, receipt };
        // The lease starts when the server sends the page, whose download may take longer than leaseMs.
        const receiptRenewal = this.#startRenewals({ consumer: name, receipt, partition });
        return this.#send({ receive }, { signal, timeoutMs: Infinity }, receive).finally(() => clearInterval(receiptRenewal));
      };
      let renewal: ReturnType<typeof setInterval> | undefined;
      try {
        const page = fromBinary(wire.FeedPageSchema, (await this.#outlastOutages(signal, sendReceive)).page);
        if (page.partitionCount > 0) return page.partitionCount;
        if (page.transactions.length === 0) continue;
        const lease = { consumer: name, lease: page.lease };
        renewal = this.#startRenewals(lease);
        requireCompletion("handle", await handle(decodeTransactions(page, partition)));
        await this.#outlastOutages(signal, () => this.#send({ settle: { ...lease, settlement: wire.Settlement.ACKNOWLEDGE } }, {}));
      } catch (error) {
        // If the release fails, the lease expires.
        await this.#send({ settle: { consumer: name, receipt, partition, settlement: wire.Settlement.RELEASE } }, { timeoutMs: 1000 }).catch(() => {});
        throw error;
      } finally {
        clearInterval(renewal);
      }
    }
  }

  /** Ignores errors. It stops once the lease is lost, because a later leader would take it for an inherited one. A receipt may still get a lease. */
  #startRenewals(lease: { consumer: string; lease?: bigint; receipt?: bigint; partition?: number }): ReturnType<typeof setInterval> {
    const renewLease = async (): Promise<void> => {
      const response = await this.#send({ settle: { ...lease, settlement: wire.Settlement.RENEW } }, {});
      if (response.isLeaseLost && lease.lease !== undefined) clearInterval(renewal);
    };
    const renewal = setInterval(() => void renewLease().catch(() => {}), leaseMs / 4);
    return renewal;
  }

  async #putConsumer(name: string, options: ConsumerOptions, replaces: boolean): Promise<Consumer> {
    const [excludedPrefixes, partitionCount] = [checkPrefixes(options.excludedPrefixes), convertCount("partitions", options.partitions)];
    const consumer = { name, owner: options.owner, prefixes: checkPrefixes(options.prefixes), excludedPrefixes, partitionCount, isShared: options.shared, cursor: options.after };
    const response = await this.#sendChange({ putConsumer: { consumer, replaces, requestId: drawRandom() | 1n } }, options);
    if (response.currentVersion === 0n) return decodeConsumer(response.consumers[0]!);
    const cause = `a response was lost during other requests about consumer ${JSON.stringify(name)}, so it may have been stored and changed again`;
    throw new QGraphError("unavailable", `unavailable: the outcome is unknown: ${cause}`);
  }

  /**
   * Repeats `operation` with the current version of the consumers until it applies. It stops if an earlier copy may have
   * applied, because a new one would then undo what other clients have done since.
   */
  #sendChange(operation: Pick<FeedOperation, "putConsumer" | "deleteConsumer">, options: CallOptions): Promise<wire.FeedResponse> {
    return this.#runWithDeadline(options.timeoutMs ?? this.#timeoutMs, options.signal, async (deadline) => {
      for (let expectedVersion = 0n; ; ) {
        const requester = new Requester(this.#router, deadline, this.#budget);
        const mayHaveApplied = () => expectedVersion !== 0n && requester.failoverCount > 0;
        const value = create(wire.FeedRequestSchema, { ...operation, expectedVersion });
        try {
          const feed = (await sendRequest(requester, value)).feed ?? create(wire.FeedResponseSchema);
          checkVersion3(feed, Boolean(value.putConsumer && (value.putConsumer.consumer!.partitionCount > 1 || value.putConsumer.consumer!.excludedPrefixes.length)));
          if (feed.currentVersion === 0n || mayHaveApplied()) return feed;
          expectedVersion = feed.currentVersion;
        } catch (error) {
          if (operation.deleteConsumer && mayHaveApplied() && hasCode(error, "not_found")) return create(wire.FeedResponseSchema);
          if (error !== conflictSignal) throw error;
          expectedVersion = 0n; // the deletion is outdated, and no copy of it has applied
        }
      }
    });
  }

  async #outlastOutages<T>(signal: AbortSignal | undefined, call: () => Promise<T>): Promise<T> {
    for (;;) {
      try {
        return await call();
      } catch (error) {
        if (!hasCode(error, "unavailable", "overloaded", "timeout")) throw error;
        await this.#runWithDeadline(Infinity, signal, (deadline) => deadline.sleep(outageDelayMs));
      }
    }
  }

  #send(operation: FeedOperation, options: CallOptions, poll = { waitMs: 0 }): Promise<wire.FeedResponse> {
    return this.#runWithDeadline(options.timeoutMs ?? this.#timeoutMs + poll.waitMs, options.signal, async (deadline) => {
      const response = await sendRequest(new Requester(this.#router, deadline, this.#budget), operation, poll);
      return response.feed ?? create(wire.FeedResponseSchema);
    });
  }

  async #runWithDeadline<T>(timeoutMs: number, signal: AbortSignal | undefined, call: (deadline: Deadline) => Promise<T>): Promise<T> {
    const deadline = new Deadline(timeoutMs, signal);
    try {
      deadline.throwIfEnded();
      return await call(deadline);
    } finally {
      deadline.dispose();
    }
  }
}
