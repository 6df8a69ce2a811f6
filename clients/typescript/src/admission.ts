import type { Deadline } from "./deadline.js";
import { QGraphError } from "./errors.js";
import type { Request, Response } from "./wire.js";

// This is a port of internal/client/txn/admission.go, which explains the constants.
const initialLimit = 64;
const minLimit = 2;
const unstatedLimit = 1024;
const sequenceModulus = 1 << 14;
const limitLifetimeMs = 25;
const windowMs = 100;
const minWindowEventCount = 4;
const overloadMs = 700;
const toleratedQueueLength = 256;
const maxQueueLength = 1 << 16;

/** Counts the slots that were taken within one overloadMs and are still held. */
interface Cohort {
  count: number;
}

function newOverloadError(): QGraphError {
  return new QGraphError("overloaded", "this client starts transactions faster than the cluster completes them");
}

/** The right of one transaction to run. */
export class Slot {
  #cohort: Cohort | undefined;
  #isFinished = false;

  constructor(readonly admission: Admission) {
    this.#cohort = admission.occupySlot();
  }

  /** Lets another transaction start until promise settles. */
  async releaseDuring<T>(promise: Promise<T>): Promise<T> {
    if (!this.#cohort) return promise;
    this.#release();
    try {
      return await promise;
    } finally {
      if (!this.#isFinished) this.#cohort ??= this.admission.occupySlot();
    }
  }

  finish(): void {
    this.#isFinished = true;
    this.admission.recordCompletion();
    this.#release();
  }

  #release(): void {
    if (this.#cohort) this.#cohort.count--;
    this.#cohort = undefined;
    this.admission.admitQueued();
  }
}

/** Runs as many transactions at once as the servers grant. The others wait or, in a lasting overload, are refused. */
export class Admission {
  /** The highest latency of the recent large and background requests, which wait in a server. */
  backgroundLatencyMs = 0;
  readonly #queue = new Set<(slot: Slot) => void>();
  #current: Cohort = { count: 0 };
  #previous: Cohort = { count: 0 };
  #limit = initialLimit;
  #sequence = 0;
  #arrivalCount = 0;
  #completionCount = 0;
  #completionsPerMs = 0;
  #excessMs = 0;
  #limitSetAtMs = performance.now();
  #cohortStartedAtMs = performance.now();
  #windowStartedAtMs = performance.now();
  #queuedSinceMs = 0;
  #saturatedUntilMs = 0;
  #refusingUntilMs = 0;
  #serverRefusesUntilMs = 0;

  /** Servers regulate the rate of background transactions, and grant them no limit. */
  constructor(readonly isBackground: boolean) {}

  /** Returns once a transaction may start. The caller must finish the slot. */
  async admit(deadline: Deadline): Promise<Slot> {
    this.#arrivalCount++;
    if (this.#queue.size === 0 && this.#countRunning() < this.#limit) return new Slot(this);
    const nowMs = performance.now();
    const maxWaitMs = ((deadline.getTimeoutMs() || Infinity) * 7) / 8;
    this.#endWindowIfDue(nowMs);
    if (this.#queue.size === 0) this.#queuedSinceMs = nowMs;
    if (this.#shouldRefuse(nowMs, maxWaitMs)) throw newOverloadError();
    return this.#waitInQueue(deadline, nowMs + maxWaitMs);
  }

  async #waitInQueue(deadline: Deadline, latestStartMs: number): Promise<Slot> {
    let slot: Slot | undefined;
    let wake = () => {};
    const takeSlot = (granted: Slot) => {
      slot = granted;
      wake();
    };
    this.#queue.add(takeSlot);
    try {
      for (;;) {
        const nowMs = performance.now();
        this.#raiseLimitIfSilent(nowMs);
        this.#endWindowIfDue(nowMs);
        this.admitQueued();
        if (slot) return slot;
        if (nowMs >= latestStartMs && nowMs < this.#saturatedUntilMs) throw newOverloadError();
        const pollMs = Math.min(windowMs + this.#queue.size, overloadMs, nowMs < latestStartMs ? latestStartMs - nowMs : Infinity);
        await deadline.sleep(pollMs, (resolve) => (wake = resolve));
      }
    } catch (error) {
      if (slot) return slot; // the first run notices that the deadline has ended
      throw error;
    } finally {
      this.#queue.delete(takeSlot);
    }
  }

  /** Adds what a server computes the limit from to a foreground request. */
  describeDemand(request: Request): void {
    request.runningCount = Math.max(this.#countRunning(), 1);
    request.sequence = this.#sequence = (this.#sequence + 1) % sequenceModulus;
  }

  /** Takes the response to a foreground request. */
  obeyLimit({ transactionLimit, isSaturated, failure }: Response): void {
    const nowMs = performance.now();
    if (failure?.isSaturated) this.#serverRefusesUntilMs = nowMs + overloadMs;
    if (failure?.isSaturated && this.#limit <= minLimit) this.#refusingUntilMs = nowMs + overloadMs;
    if (isSaturated) this.#saturatedUntilMs = nowMs + overloadMs / 2;
    const granted = transactionLimit || (failure ? 0 : unstatedLimit);
    if (granted === 0 || (granted > this.#limit && nowMs - this.#limitSetAtMs < limitLifetimeMs)) return;
    this.#setLimit(nowMs, granted);
    this.#endWindowIfDue(nowMs);
    this.admitQueued();
  }

  occupySlot(): Cohort {
    this.#current.count++;
    return this.#current;
  }

  recordCompletion(): void {
    this.#completionCount++;
    if (this.isBackground) this.#setLimit(performance.now(), initialLimit);
  }

  admitQueued(): void {
    for (const takeSlot of this.#queue) {
      if (this.#countRunning() >= this.#limit) return;
      this.#queue.delete(takeSlot);
      takeSlot(new Slot(this));
    }
  }

  #countRunning(): number {
    return this.#current.count + this.#previous.count;
  }

  #setLimit(nowMs: number, limit: number): void {
    this.#limit = Math.min(limit, 2 * this.#limit);
    this.#limitSetAtMs = nowMs;
  }

  #shouldRefuse(nowMs: number, maxWaitMs: number): boolean {
    if (nowMs < this.#serverRefusesUntilMs && nowMs >= this.#refusingUntilMs) {
      this.#arrivalCount--; // or a closed loop's retries would look like a lasting overload
      return true;
    }
    const { size } = this.#queue;
    const waitMs = this.#completionsPerMs === 0 ? 0 : size / this.#completionsPerMs;
    const isLong = waitMs > maxWaitMs / 3 || (size > toleratedQueueLength && waitMs > overloadMs);
    if (nowMs < this.#refusingUntilMs || (this.#excessMs === overloadMs && isLong)) {
      if (nowMs < this.#saturatedUntilMs) this.#refusingUntilMs = nowMs + overloadMs;
      return true;
    }
    const isRateKnown = nowMs < this.#saturatedUntilMs && nowMs - this.#queuedSinceMs >= overloadMs / 2;
    return size >= maxQueueLength || (isRateKnown && waitMs > (maxWaitMs * 3) / 4);
  }

  /** Without responses, the running transactions wait for a failover or for each other. */
  #raiseLimitIfSilent(nowMs: number): void {
    const timeoutMs = this.#limit < initialLimit ? overloadMs : windowMs;
    if (nowMs - this.#limitSetAtMs >= timeoutMs && nowMs - this.#queuedSinceMs >= windowMs) this.#setLimit(nowMs, Math.min((this.#limit * 3) >> 1, maxQueueLength));
  }

  #endWindowIfDue(nowMs: number): void {
    if (nowMs - this.#cohortStartedAtMs >= overloadMs) {
      this.#cohortStartedAtMs = nowMs;
      this.#previous = this.#current;
      this.#current = { count: 0 };
    }
    const durationMs = nowMs - this.#windowStartedAtMs;
    if (durationMs < windowMs || this.#arrivalCount + this.#completionCount < minWindowEventCount) return;
    const change = this.#completionCount / durationMs - this.#completionsPerMs;
    this.#completionsPerMs += Math.max(change / 2, change / 8);
    const hasExcess = this.#arrivalCount > this.#completionCount + (this.#completionCount >> 4) + 1;
    const maxExcessMs = nowMs < this.#saturatedUntilMs ? overloadMs : overloadMs / 2;
    this.#excessMs = Math.min(Math.max(this.#excessMs + (hasExcess ? Math.min(durationMs, overloadMs / 2) : -durationMs), 0), maxExcessMs);
    this.#windowStartedAtMs = nowMs;
    this.#arrivalCount = this.#completionCount = 0;
  }
}
