import { create, type MessageInitShape } from "@bufbuild/protobuf";
import type { Connection } from "./connection.js";
import { type Backoff, type Deadline, drawDelayMs } from "./deadline.js";
import { conflictSignal, connectionLostSignal, convertFailure, QGraphError } from "./errors.js";
import { limits } from "./keyspace.js";
import { Outage } from "./outage.js";
import type { Router } from "./router.js";
import { Code, type Failure, type Item, type RangeRead, type ReadMode, RequestSchema, type Response } from "./wire.js";

const lockedBackoff = { firstMs: 1, limitMs: 32 };
const overloadBackoff = { firstMs: 2, limitMs: 4 };
const failoverBackoff = { firstMs: 2, limitMs: 64 };
const throttledBackoff = { firstMs: 8, limitMs: 250 };

const immediateRerunCount = 6;
const maxOverloadRetries = 2;
const firstAttemptLeadMs = 250;
const maxAttemptLeadMs = 60_000;

/** Names a body (counter is "") or a counter. */
export interface ItemName {
  readonly key: string;
  readonly counter: string;
}

/** A body's ID is its key. A counter's has a lone surrogate, which no key has. */
export function getItemId({ key, counter }: ItemName): string {
  return counter === "" ? key : `${key}\ud800${counter}`;
}

/** How a read reserves its keys. */
export interface Reservation {
  mode: ReadMode;
  transaction: bigint;
  priority: bigint;
  holdMs?: number;
  hasOtherReservation?: boolean;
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
  conflictCount = 0;
  failoverCount = 0;
  /** How far ahead attempts are dated, so that they reach their leaders before the floors pass them (S6). */
  attemptLeadMs = 0;
  /** Current copies that refusals returned, for the next run. */
  refreshedItems: Item[] = [];
  readonly outage: Outage;
  #lockedCount = 0;
  #overloadCount = 0;
  #hasChangedHome = false;

  constructor(
    readonly router: Router,
    readonly deadline: Deadline,
    readonly budget: RetryBudget,
  ) {
    this.outage = new Outage(router.outageLimitMs);
  }

  /** Returns an open connection, within the outage limit. */
  async getHome(): Promise<Connection> {
    const home = this.router.getHome(this.deadline);
    return this.router.isConnected ? home : this.outage.limitSearch(home);
  }

  /** Starts or ends an outage, by the response to a request that was sent at sentAtMs. */
  recordResponse(response: Response, sentAtMs: number): void {
    if (response.failure?.code === Code.UNAVAILABLE) this.outage.record(sentAtMs);
    else this.outage.isOngoing = false;
  }

  /** Sends a request that may be repeated, until it succeeds or fails for good. */
  async call(request: MessageInitShape<typeof RequestSchema>): Promise<Response> {
    for (;;) {
      const home = await this.getHome();
      const sentAtMs = performance.now();
      let response: Response;
      try {
        response = await this.outage.limitWait(this.deadline.race(home.call(create(RequestSchema, request))));
      } catch (error) {
        if (error !== connectionLostSignal) throw error;
        this.outage.record(sentAtMs);
        await this.backOffAfterFailover();
        continue;
      }
      this.recordResponse(response, sentAtMs);
      if (!response.failure) return response;
      await this.handleFailure(response.failure, home);
    }
  }

  /** Reads distinct names from their leaders. It splits large reads and asks again for omitted items. */
  async readItems(names: ItemName[], reservation?: Reservation): Promise<Item[]> {
    let received: Item[] = [];
    for (let remaining = names; remaining.length > 0; ) {
      const requested = remaining.slice(0, limits.keysPerRead);
      const keys = requested.map((name) => name.key);
      const counters = requested.some((name) => name.counter !== "") ? requested.map((name) => name.counter) : [];
      const { items } = await this.call({ read: { keys, counters, ...reservation } });
      if (items.length === 0) throw new QGraphError("protocol", "the server answered a read with none of the requested items");
      received = received.concat(items);
      const receivedIds = items.length < requested.length ? new Set(items.map(getItemId)) : undefined;
      remaining = receivedIds ? remaining.filter((name) => !receivedIds.has(getItemId(name))) : remaining.slice(requested.length);
    }
    return received;
  }

  /** Reads one page from start towards end. */
  async scan(shard: number, start: string, end: string, limit: number): Promise<{ items: Item[]; range: RangeRead }> {
    const { items, range } = await this.call({ scan: { shard, start, end, limit: Math.min(limit, limits.keysPerRead) } });
    if (!range?.end || range.end === start) throw new QGraphError("protocol", "the server answered a scan with an empty range");
    return { items, range };
  }

  /** Returns if the request should be sent again, and throws conflictSignal if the function must be rerun first. */
  async handleFailure(failure: Failure, home: Connection): Promise<void> {
    switch (failure.code) {
      case Code.STALE:
      case Code.LOCKED:
        this.refreshedItems = this.refreshedItems.concat(failure.items);
        if (++this.conflictCount > immediateRerunCount || failure.code === Code.LOCKED) await this.#backOff(lockedBackoff, this.#lockedCount++);
        throw conflictSignal;
      case Code.ATTEMPT_TIME:
        this.attemptLeadMs = Math.min(Math.max(2 * this.attemptLeadMs, firstAttemptLeadMs), maxAttemptLeadMs);
        return this.backOffAfterFailover();
      case Code.RETRY:
      case Code.NOT_LEADER:
        return this.backOffAfterFailover();
      case Code.OVERLOADED:
        if (this.#overloadCount < maxOverloadRetries && this.budget.withdraw()) return this.#backOff(overloadBackoff, this.#overloadCount++);
        break;
      case Code.UNAVAILABLE:
        // The home server may be the one that is cut off.
        if (!this.#hasChangedHome && (this.#hasChangedHome = this.router.changeHome(home))) return;
    }
    throw convertFailure(failure);
  }

  backOffAfterFailover(): Promise<void> {
    return this.outage.limitWait(this.#backOff(this.budget.withdraw() ? failoverBackoff : throttledBackoff, this.failoverCount++));
  }

  #backOff(schedule: Backoff, retryCount: number): Promise<void> {
    return this.deadline.sleep(drawDelayMs(schedule, retryCount));
  }
}
