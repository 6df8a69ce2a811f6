import { create, type MessageInitShape } from "@bufbuild/protobuf";
import type { Connection } from "./connection.js";
import { type Backoff, type Deadline, drawDelayMs } from "./deadline.js";
import { conflictSignal, connectionLostSignal, convertFailure } from "./errors.js";
import type { Router } from "./router.js";
import { Code, type Failure, type Item, RequestSchema, type Response } from "./wire.js";

const lockedBackoff = { firstMs: 1, limitMs: 32 };
const overloadBackoff = { firstMs: 2, limitMs: 4 };
const failoverBackoff = { firstMs: 2, limitMs: 64 };
const throttledBackoff = { firstMs: 8, limitMs: 250 };

const immediateRerunCount = 6;
const maxOverloadRetries = 2;
const firstAttemptLeadMs = 250;
const maxAttemptLeadMs = 60_000;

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
  #lockedCount = 0;
  #overloadCount = 0;
  #hasChangedHome = false;

  constructor(
    readonly router: Router,
    readonly deadline: Deadline,
    readonly budget: RetryBudget,
  ) {}

  /** Sends a request that may be repeated, until it succeeds or fails for good. */
  async call(request: MessageInitShape<typeof RequestSchema>): Promise<Response> {
    for (;;) {
      const home = await this.router.getHome(this.deadline);
      let response: Response;
      try {
        response = await this.deadline.race(home.call(create(RequestSchema, request)));
      } catch (error) {
        if (error !== connectionLostSignal) throw error;
        await this.backOffAfterFailover();
        continue;
      }
      if (!response.failure) return response;
      await this.handleFailure(response.failure, home);
    }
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
    return this.#backOff(this.budget.withdraw() ? failoverBackoff : throttledBackoff, this.failoverCount++);
  }

  #backOff(schedule: Backoff, retryCount: number): Promise<void> {
    return this.deadline.sleep(drawDelayMs(schedule, retryCount));
  }
}
