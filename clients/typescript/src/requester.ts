import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { maxLimit, type Slot } from "./admission.js";
import { type Conflict, recordFailure } from "./conflicts.js";
import type { Connection } from "./connection.js";
import { type Backoff, type Deadline, drawDelayMs } from "./deadline.js";
import { conflictSignal, connectionLostSignal, convertFailure, QGraphError } from "./errors.js";
import { limits } from "./keyspace.js";
import type { AdvisoryLock } from "./lock.js";
import type { Locations } from "./locations.js";
import { Outage } from "./outage.js";
import { chooseMaxQueueDelayMs } from "./queuedelay.js";
import { newClusterChangedError, type Router } from "./router.js";
import { Code, type Failure, type Item, type Part, type RangeRead, type Request, RequestSchema, type Response } from "./wire.js";

const lockedBackoff = { firstMs: 1, limitMs: 32 };
const overloadBackoff = { firstMs: 2, limitMs: 4 };
const failoverBackoff = { firstMs: 2, limitMs: 64 };
const throttledBackoff = { firstMs: 8, limitMs: 250 };

const immediateRerunCount = 6;
const maxOverloadRetries = 2;
/** Of one transaction. */
const maxConcurrentCalls = 1024;
/** A transaction that needs shards in several parts of a split cluster alternates between them this often. */
const maxDetourCount = 3;
const maxRedirectedAttempts = 16;
const maxWrongEntryAttempts = 3;
const firstTimestampOffsetMs = 250;
const maxTimestampOffsetMs = 60_000;

type Operation = NonNullable<MessageInitShape<typeof RequestSchema>["operation"]>;

/** Names a body (counter is "") or a counter. */
export interface ItemName {
  readonly key: string;
  readonly counter: string;
}

/** A body's ID is its key. A counter's has a lone surrogate, which no key has. */
export function getItemId({ key, counter }: ItemName): string {
  return counter === "" ? key : `${key}\ud800${counter}`;
}

/** What a read-write transaction adds to a read. */
export interface ReadOptions {
  transaction?: bigint;
  isForUpdate?: boolean;
  /** Takes the objects that a leader has added, which have no subscription. Without it, none is requested. */
  onReferents?: (items: Item[]) => void;
}

/** Reports whether a server may treat request as background work. See internal/protocol/scheduler/cost.go. */
function mayBeLarge({ operation }: Request): boolean {
  if (operation.case === "read") return operation.value.keys.length >= (operation.value.isForUpdate ? 99 : 499);
  return operation.case === "commit" && isLargeCommit(operation.value.parts);
}

export function isLargeCommit(parts: Part[]): boolean {
  let costUs = 10;
  for (const part of parts) {
    costUs += 40 + 2 * part.reads.length + 20 * part.adds.length;
    for (const write of part.writes) costUs += 20 + write.content.length / 50;
  }
  return costUs >= 5000;
}

/** Allows a client 100 retries, and one more per 10 successes, so that it adds at most 10% to an overload. */
export class RetryBudget {
  #debt = 0;

  deposit(): void {
    this.#debt = Math.max(this.#debt - 1, 0);
  }

  withdraw(): boolean {
    if (this.#debt >= 1000) return false;
    this.#debt += 10;
    return true;
  }
}

/** Sends the requests of one transaction, and decides after each failure whether and when to retry. */
export class Requester {
  /** For Stats. */
  conflicts: Conflict[] = [];
  conflictCount = 0;
  failoverCount = 0;
  wrongEntryCount = 0;
  /** How far ahead attempts are dated, so that they reach their leaders before the floors pass them (S6). */
  timestampOffsetMs = 0;
  /** Current copies that refusals returned, for the next run. */
  refreshedItems: Item[] = [];
  /** The keys that the last conflict named, and whether each is contended. */
  refusals = new Map<string, boolean>();
  /** The advisory lock of the current run. */
  lock: AdvisoryLock | undefined;
  /** Reports whether a rerun after a conflict needs no backoff. */
  skipsBackoff = () => false;
  /** The duration of the last call, and of all. */
  lastCallMs = 0;
  totalCallMs = 0;
  /** The longest time of the current run in which no request was sent or answered. */
  longestCallGapMs = 0;
  callGapStartMs = 0;
  /** Of the current run. */
  locations: Locations | undefined;
  /** Unset for a call, a batch and a watch. */
  slot: Slot | undefined;
  isBackground = false;
  /** Unset for the default. */
  maxQueueDelayMs: number | undefined;
  #hasSentRequest = false;
  readonly outage: Outage;
  #redirectCount = 0;
  readonly #forgottenShards = new Set<number>();
  #lockedCount = 0;
  #overloadCount = 0;
  #runningCallCount = 0;
  readonly #queuedCalls: (() => void)[] = [];
  #hasChangedSessionServer = false;
  #detour: Connection | undefined;
  #detourCount = 0;
  /** Set for a watch's reads, which are never validated, and so must reach the leaders that its session server follows. */
  forbidsDetour = false;
  #lastSentAtMs = performance.now();
  #clusterId: bigint | undefined;

  constructor(
    readonly router: Router,
    readonly deadline: Deadline,
    readonly budget: RetryBudget,
    clusterId?: bigint,
  ) {
    this.#clusterId = clusterId;
    this.outage = new Outage(router.outageLimitMs, router.downloads);
  }

  #waitForSearch(search: Promise<Connection>): Promise<Connection> {
    const limitedSearch = this.outage.limitSearch(search);
    return this.slot?.admission.countRequest(limitedSearch) ?? limitedSearch;
  }

  /** Returns an open connection, within the outage limit. It fails if the client has moved to another cluster. */
  async getSessionServer(): Promise<Connection> {
    const search = this.router.getSessionServer(this.deadline);
    const sessionServer = await (this.router.isConnected ? search : this.#waitForSearch(search));
    this.#clusterId ??= sessionServer.welcome.clusterId;
    if (sessionServer.welcome.clusterId !== this.#clusterId) throw newClusterChangedError(this.#clusterId, sessionServer.welcome.clusterId);
    return sessionServer;
  }

  /** The server of another part of a split cluster, which takes this transaction's requests. */
  get detour(): Connection | undefined {
    return this.#detour?.isClosed === false ? this.#detour : undefined;
  }

  /** Returns the connection of the advisory lock if that is usable, and otherwise the detour or session server. */
  chooseConnection(sessionServer: Connection): Connection {
    return this.lock?.connection.isClosed === false && !this.outage.isOngoing ? this.lock.connection : (this.detour ?? sessionServer);
  }

  /** Reports whether failure only names other shards or wrong index entries, so that a new attempt needs no rerun. */
  mayRepeatAttempt(failure: Failure): boolean {
    if (failure.hasWrongEntries) return this.wrongEntryCount++ < maxWrongEntryAttempts;
    return failure.redirects.length > 0 && this.#redirectCount++ < maxRedirectedAttempts;
  }

  /** Takes the redirects of the response to a request that was sent at sentAtMs, and starts or ends an outage. */
  recordResponse(response: Response, sentAtMs: number): void {
    this.#lastSentAtMs = sentAtMs;
    this.locations?.applyRedirects(response.failure?.redirects ?? response.redirects);
    if (response.failure?.code === Code.UNAVAILABLE || response.failure?.lacksLeader) this.outage.record(sentAtMs);
    else if (response.leaderWaitMs > 0) this.outage.recordPendingTime(Math.max(performance.now() - response.leaderWaitMs, sentAtMs));
    else this.outage.isOngoing = false;
  }

  /** Sends request once. A large or background one may wait in its server, so it holds no foreground slot. */
  async send(connection: Connection, request: Request, sessionServer: Connection): Promise<Response> {
    const { slot, deadline } = this;
    request.isBackground = this.isBackground;
    if (!this.isBackground && !mayBeLarge(request)) {
      // The refusal of a later request would be late, and would waste the work of the earlier ones.
      request.maxQueueDelayMs = chooseMaxQueueDelayMs(this.#hasSentRequest ? Infinity : this.maxQueueDelayMs, deadline.getTimeoutMs());
      this.#hasSentRequest = true;
      // Another server gets only the requests for its hot objects, which their locks limit. Its grant must limit no others.
      const admission = connection === sessionServer ? slot?.admission : undefined;
      admission?.describeDemand(request);
      const call = deadline.race(connection.call(request, sessionServer.cache));
      const response = await (admission?.measureCall(call) ?? call);
      admission?.obeyLimit(response, request.maxQueueDelayMs);
      return response;
    }
    request.timeoutMs = deadline.getTimeoutMs();
    const sentAtMs = performance.now();
    const call = deadline.race(connection.call(request, sessionServer.cache));
    const response = await (this.isBackground ? call : this.waitWithoutSlot(call));
    const latencyMs = Math.min(performance.now() - sentAtMs, maxTimestampOffsetMs / 4);
    if (slot) slot.admission.backgroundLatencyMs = Math.max(latencyMs, (slot.admission.backgroundLatencyMs * 7) / 8);
    return response;
  }

  /** Returns the `maxQueueDelayMs` of a call or a lock request, where 0 is the server's default. */
  getStatedQueueDelayMs(): number {
    return chooseMaxQueueDelayMs(this.maxQueueDelayMs ?? 0, 0);
  }

  /** Precedes a request, which renews the run's lease, and follows the function. */
  recordCallGap(nowMs: number): void {
    this.longestCallGapMs = Math.max(this.longestCallGapMs, nowMs - this.callGapStartMs);
    this.callGapStartMs = nowMs;
  }

  /** Lets another transaction start until promise settles. */
  waitWithoutSlot<T>(promise: Promise<T>): Promise<T> {
    return this.slot?.releaseDuring(promise) ?? promise;
  }

  /**
   * Sends a request that may be repeated, until it succeeds or fails for good. poll is the part of operation that lets
   * a server hold the request. That time is no outage, and each repetition waits only for the rest of it.
   */
  async call(operation: Operation, poll = { waitMs: 0 }): Promise<Response> {
    if (this.#queuedCalls.length > 0 || !this.#tryStartCall()) await new Promise<void>((resolve) => this.#queuedCalls.push(resolve));
    try {
      return await this.#repeatCall(operation, poll);
    } finally {
      this.#runningCallCount--;
      this.router.runningCallCount--;
      while (this.#queuedCalls.length > 0 && this.#tryStartCall()) this.#queuedCalls.shift()!();
    }
  }

  /** A transaction may always have one call, so it never waits for another transaction. */
  #tryStartCall(): boolean {
    if (this.#runningCallCount >= (this.router.runningCallCount < maxLimit ? maxConcurrentCalls : 1)) return false;
    this.#runningCallCount++;
    this.router.runningCallCount++;
    return true;
  }

  async #repeatCall(operation: Operation, poll: { waitMs: number }): Promise<Response> {
    const pollEndMs = performance.now() + poll.waitMs;
    for (;;) {
      const sessionServer = await this.getSessionServer();
      const sentAtMs = performance.now();
      poll.waitMs = Math.ceil(Math.max(pollEndMs - sentAtMs, 0));
      const getOutageStartMs = () => Math.max(sentAtMs, Math.min(pollEndMs, performance.now()));
      const connection = this.chooseConnection(sessionServer);
      this.lock?.renew();
      this.recordCallGap(sentAtMs);
      let response: Response;
      try {
        const sending = this.send(connection, create(RequestSchema, { operation, leaderTimeoutMs: this.outage.getLeaderTimeoutMs() }), sessionServer);
        response = await (poll.waitMs > 0 ? sending : this.outage.limitWait(sending));
      } catch (error) {
        if (error !== connectionLostSignal) throw error;
        this.outage.record(getOutageStartMs());
        await this.backOffAfterFailover();
        continue;
      }
      this.totalCallMs += this.lastCallMs = performance.now() - sentAtMs;
      this.callGapStartMs = sentAtMs + this.lastCallMs;
      this.recordResponse(response, getOutageStartMs());
      if (!response.failure) return response;
      await this.handleFailure(response.failure, connection);
    }
  }

  /** Reads distinct names from their leaders. It splits large reads and asks again for omitted items. */
  async readItems(names: ItemName[], { transaction, isForUpdate, onReferents }: ReadOptions = {}): Promise<Item[]> {
    let received: Item[] = [];
    for (let remaining = names; remaining.length > 0; ) {
      const requested = remaining.slice(0, limits.keysPerRead);
      const keys = requested.map((name) => name.key);
      const counters = requested.some((name) => name.counter !== "") ? requested.map((name) => name.counter) : [];
      const { locations, nearbyLocation } = this.locations?.listHints(keys) ?? {};
      const { referentLabels, referentPositions } = (onReferents && this.router.referents.selection) ?? {};
      const value = { keys, counters, locations, nearbyLocation, referentLabels, referentPositions, transaction, isForUpdate };
      const { items, referents } = await this.call({ case: "read", value });
      onReferents?.(referents);
      if (items.length === 0) throw new QGraphError("protocol", "the server answered a read with none of the requested items");
      received = received.concat(items);
      const receivedIds = items.length < requested.length ? new Set(items.map(getItemId)) : undefined;
      remaining = receivedIds ? remaining.filter((name) => !receivedIds.has(getItemId(name))) : remaining.slice(requested.length);
    }
    return received;
  }

  /** Reads one page from start towards end. */
  async scan(shard: number, start: string, end: string, limit: number): Promise<{ items: Item[]; range: RangeRead }> {
    const scan = { shard, start, end, limit: Math.min(limit, limits.keysPerRead), transaction: this.lock?.id };
    const { items, range } = await this.call({ case: "scan", value: scan });
    if (!range?.end || range.end === start) throw new QGraphError("protocol", "the server answered a scan with an empty range");
    return { items, range };
  }

  /** Reports whether the stale keys of failure need an advisory lock. */
  #isContended(failure: Failure): boolean {
    return failure.needsLock || (failure.code === Code.LOCKED && this.conflictCount > 0);
  }

  /** Returns if the request should be sent again, and throws conflictSignal if the function must be rerun first. */
  async handleFailure(failure: Failure, sessionServer: Connection): Promise<void> {
    recordFailure(this.conflicts, failure);
    switch (failure.code) {
      case Code.STALE:
      case Code.LOCKED:
        this.refreshedItems = this.refreshedItems.concat(failure.items);
        this.refusals = new Map(failure.staleKeys.map((key) => [key, this.#isContended(failure)]));
        for (const item of failure.items) this.refusals.set(item.key, item.hot);
        this.conflictCount++;
        if ((this.conflictCount > immediateRerunCount || failure.code === Code.LOCKED) && !this.skipsBackoff()) {
          await this.#backOff(lockedBackoff, this.#lockedCount++);
        }
        throw conflictSignal;
      case Code.ATTEMPT_TIME:
        this.timestampOffsetMs = Math.min(Math.max(2 * this.timestampOffsetMs, firstTimestampOffsetMs), maxTimestampOffsetMs);
        return this.backOffAfterFailover();
      case Code.RETRY:
      case Code.NOT_LEADER:
        return this.backOffAfterFailover();
      case Code.OVERLOADED:
        if (this.#overloadCount < maxOverloadRetries && !failure.isSaturated && this.budget.withdraw()) return this.#backOff(overloadBackoff, this.#overloadCount++);
        break;
      case Code.UNAVAILABLE:
        return this.#handleUnavailable(failure, sessionServer);
    }
    throw convertFailure(failure);
  }

  async #handleUnavailable(failure: Failure, sessionServer: Connection): Promise<void> {
    const mayDetour = !this.forbidsDetour && this.#detourCount < maxDetourCount;
    this.#detour = mayDetour ? await this.router.findDetour(failure, this.#lastSentAtMs, this.deadline) : undefined;
    const isFirstDetour = this.#detour !== undefined && ++this.#detourCount === 1;
    // A hint may name an unavailable shard that its object has left.
    const shard = failure.unavailableShard;
    if (!isFirstDetour && shard !== undefined && !this.#forgottenShards.has(shard) && this.locations?.forgetHints(shard)) {
      this.#forgottenShards.add(shard);
      throw conflictSignal;
    }
    if (this.#detour) return;
    // The session server may be cut off, in a cluster that the client reaches only through proxies.
    if (this.#detourCount === 0 && !this.#hasChangedSessionServer && (this.#hasChangedSessionServer = this.router.changeSessionServer(sessionServer))) return;
    throw convertFailure(failure);
  }

  backOffAfterFailover(): Promise<void> {
    return this.outage.limitWait(this.#backOff(this.budget.withdraw() ? failoverBackoff : throttledBackoff, this.failoverCount++));
  }

  #backOff(schedule: Backoff, retryCount: number): Promise<void> {
    return this.deadline.sleep(drawDelayMs(schedule, retryCount));
  }
}
