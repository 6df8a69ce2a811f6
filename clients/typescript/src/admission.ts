import type { Deadline } from "./deadline.js";
import { QGraphError } from "./errors.js";
import { chooseMaxQueueDelayMs, QueueLimiter } from "./queuedelay.js";
import type { Request, Response } from "./wire.js";

// This is a port of internal/client/txn/admission.go, admission_default.go and admission_slot.go, which explain the constants.
const initialLimit = 64;
const unstatedLimit = 1024;
/** A server may grant more, but refuses a client's requests beyond 4,096 (R4). */
export const maxLimit = 3072;
const sequenceModulus = 1 << 14;
const limitLifetimeMs = 25;
const pollMs = 50;
const silenceTimeoutMs = 2 * pollMs;
const stallMs = 250;
const settlingMs = 1000;
/** For this long after a saturation, the silence of slow servers raises the limit only to initialLimit, and the duration of a lease depends on the responses. */
const recoveryDurationMs = 10_000;
const latenciesPerLease = 4;
const maxLeaseMs = 10_000;
const latencySampleCount = 16;
const maxQueueLength = 1 << 16;
const lastingDelayDivisor = 12;
const shortQueueDurationMs = 10_000;

interface Waiter {
  readonly arrivedAtMs: number;
  readonly earlierStartCount: number;
  slot?: Slot;
  wake?: () => void;
}

function newOverloadError(): QGraphError {
  return new QGraphError("overloaded", "the servers are saturated, and the transaction cannot start within its maxQueueDelayMs");
}

/** Caps a queue while its refusals continue. */
class LastingOverload {
  limiter = new QueueLimiter();
  #firstRefusalAtMs = 0;
  #lastRefusalAtMs = -Infinity;
  #limiterEndsAtMs = 0;

  admit(nowMs: number, timeoutMs: number, length: number): boolean {
    if (nowMs >= this.#limiterEndsAtMs || this.limiter.admit(nowMs, timeoutMs / lastingDelayDivisor, 0, length)) return true;
    this.#lastRefusalAtMs = nowMs;
    return false;
  }

  /** Follows an arrival with timeoutMs that a queue with startIntervalMs could not have served in time. */
  recordRefusal(nowMs: number, timeoutMs: number, startIntervalMs: number): void {
    if (nowMs - this.#lastRefusalAtMs > settlingMs) [this.#firstRefusalAtMs, this.#limiterEndsAtMs] = [nowMs, 0];
    this.#lastRefusalAtMs = nowMs;
    if (nowMs - this.#firstRefusalAtMs < settlingMs || nowMs < this.#limiterEndsAtMs) return;
    const maxDelayMs = timeoutMs / lastingDelayDivisor;
    this.limiter = new QueueLimiter();
    this.limiter.recordExpiry(nowMs, maxDelayMs, maxDelayMs / startIntervalMs);
    this.#limiterEndsAtMs = nowMs + shortQueueDurationMs;
  }
}

/** The right of one transaction to run. It expires after settlingMs, unless saturated servers take as long to serve a request. */
export class Slot {
  #isFinished = false;

  constructor(readonly admission: Admission) {
    admission.acquireLease(this);
  }

  /** Lets another transaction start until promise settles. */
  async releaseDuring<T>(promise: Promise<T>): Promise<T> {
    if (!this.admission.releaseLease(this)) return promise;
    try {
      return await promise;
    } finally {
      if (!this.#isFinished) this.admission.acquireLease(this);
    }
  }

  finish(): void {
    this.#isFinished = true;
    this.admission.recordCompletion();
    this.admission.releaseLease(this);
  }
}

/** Runs as many transactions at once as the servers grant. The others wait for up to their maximum queue delay. */
export class Admission {
  /** The highest latency of the recent large and background requests, which wait in a server. */
  backgroundLatencyMs = 0;
  readonly #queue = new Set<Waiter>();
  readonly #limiter = new QueueLimiter();
  readonly #overload = new LastingOverload();
  /** The start of each lease, oldest first. */
  readonly #leases = new Map<Slot, number>();
  #limit = initialLimit;
  #sequence = 0;
  #limitSetAtMs = performance.now();
  #limitRaisedAtMs = 0;
  #saturatedUntilMs = 0;
  #startCount = 0;
  #requestCount = 0;
  /** Of the requests that were served. A lost shard serves none. */
  #meanLatencyMs = 0;
  /** Of the last served request, unless a request has been lost since. */
  #lastSentAtMs: number | undefined;
  /** The requests that were served since #checkedAtMs. */
  #servedCount = 0;
  #checkedAtMs = 0;

  /** Servers regulate the rate of background transactions, and grant them no limit. */
  constructor(readonly isBackground: boolean) {}

  /** Returns once a transaction may start. The caller must finish the slot. */
  async admit(deadline: Deadline, requestedDelayMs: number | undefined): Promise<Slot> {
    if (this.#queue.size === 0 && this.#leases.size < this.#limit) return new Slot(this);
    const nowMs = performance.now();
    const timeoutMs = deadline.getTimeoutMs();
    const maxDelayMs = chooseMaxQueueDelayMs(requestedDelayMs ?? Infinity, timeoutMs);
    const defaultTimeoutMs = requestedDelayMs === undefined ? timeoutMs : 0;
    if (this.#queue.size < maxQueueLength && (this.#isBlocked(nowMs, maxDelayMs) || this.#mayJoinQueue(nowMs, maxDelayMs, defaultTimeoutMs))) {
      return this.#waitInQueue(deadline, { arrivedAtMs: nowMs, earlierStartCount: this.#startCount }, maxDelayMs);
    }
    await deadline.sleep(0); // a worker that retries at once would otherwise keep the event loop from reading responses
    throw newOverloadError();
  }

  #mayJoinQueue(nowMs: number, maxDelayMs: number, defaultTimeoutMs: number): boolean {
    if (defaultTimeoutMs > 0 && !this.#admitByDefault(nowMs, defaultTimeoutMs)) return false;
    return this.#limiter.admit(nowMs, maxDelayMs, this.#getOldestWaitMs(nowMs), this.#queue.size);
  }

  #admitByDefault(nowMs: number, timeoutMs: number): boolean {
    const oldestWaitMs = this.#getOldestWaitMs(nowMs);
    const startCount = this.#startCount - (this.#queue.values().next().value?.earlierStartCount ?? this.#startCount);
    const startIntervalMs = oldestWaitMs > timeoutMs / 4 && startCount > 0 ? oldestWaitMs / startCount : 0;
    if (startIntervalMs * this.#queue.size <= timeoutMs / 2) return this.#overload.admit(nowMs, timeoutMs, this.#queue.size);
    this.#overload.recordRefusal(nowMs, timeoutMs, startIntervalMs);
    return false;
  }

  async #waitInQueue(deadline: Deadline, waiter: Waiter, maxDelayMs: number): Promise<Slot> {
    this.#queue.add(waiter);
    try {
      for (;;) {
        const nowMs = performance.now();
        this.#raiseLimitIfSilent(nowMs);
        this.#admitQueued(nowMs);
        if (waiter.slot) return waiter.slot;
        const remainingMs = waiter.arrivedAtMs + maxDelayMs - nowMs;
        if (remainingMs <= 0 && this.#isBlocked(nowMs, maxDelayMs)) return new Slot(this);
        if (remainingMs <= 0) {
          this.#limiter.recordExpiry(nowMs, maxDelayMs, this.#queue.size - 1);
          throw newOverloadError();
        }
        await deadline.sleep(Math.min(silenceTimeoutMs + this.#queue.size, settlingMs, remainingMs), (resolve) => (waiter.wake = resolve));
      }
    } catch (error) {
      if (waiter.slot) return waiter.slot; // the first run notices that the deadline has ended
      throw error;
    } finally {
      this.#queue.delete(waiter);
    }
  }

  /** Adds what a server computes the limit from to a foreground request. */
  describeDemand(request: Request): void {
    request.runningCount = Math.max(this.#leases.size, 1);
    request.sequence = this.#sequence = (this.#sequence + 1) % sequenceModulus;
  }

  /** Returns the response of call, which has just been sent, and records what the duration of a lease depends on. */
  async measureCall(call: Promise<Response>): Promise<Response> {
    const sentAtMs = performance.now();
    let response: Response;
    try {
      response = await this.countRequest(call);
    } catch (error) {
      this.#lastSentAtMs = undefined; // the next session server may be much slower
      throw error;
    }
    if (response.failure) return response;
    this.#meanLatencyMs += (performance.now() - sentAtMs - this.#meanLatencyMs) / Math.max(this.#leases.size, latencySampleCount);
    this.#lastSentAtMs = sentAtMs;
    this.#servedCount++;
    return response;
  }

  /** Counts a request until promise, which is its response or a connection for it, settles. */
  async countRequest<T>(promise: Promise<T>): Promise<T> {
    this.#requestCount++;
    try {
      return await promise;
    } finally {
      this.#requestCount--;
    }
  }

  /** Takes the response to a foreground request with maxQueueDelayMs. In an overload, the limit doubles at most once per latency. */
  obeyLimit({ transactionLimit, isSaturated, failure }: Response, maxQueueDelayMs: number): void {
    const nowMs = performance.now();
    if (failure?.isSaturated) this.#limiter.recordExpiry(nowMs, maxQueueDelayMs, 0);
    if (isSaturated || failure?.isSaturated) this.#saturatedUntilMs = nowMs + settlingMs;
    const granted = transactionLimit || (failure ? 0 : unstatedLimit);
    if (granted === 0 || (granted > this.#limit && nowMs - this.#limitSetAtMs < limitLifetimeMs)) return;
    const mayRaise = granted > this.#limit && nowMs >= this.#limitRaisedAtMs + this.#getOverloadLatencyMs(nowMs);
    if (mayRaise) this.#limitRaisedAtMs = nowMs;
    this.#setLimit(nowMs, mayRaise ? granted : Math.min(granted, this.#limit));
    this.#admitQueued(nowMs);
  }

  acquireLease(slot: Slot): void {
    this.#leases.set(slot, performance.now());
  }

  /** Returns false if slot has none. */
  releaseLease(slot: Slot): boolean {
    const hadLease = this.#leases.delete(slot);
    if (this.#queue.size > 0) this.#admitQueued(performance.now());
    return hadLease;
  }

  recordCompletion(): void {
    if (this.isBackground) this.#setLimit(performance.now(), initialLimit);
  }

  #wasRecentlySaturated(nowMs: number): boolean {
    return this.#saturatedUntilMs !== 0 && nowMs < this.#saturatedUntilMs + recoveryDurationMs;
  }

  /** Returns the mean latency if it is above what recently saturated servers aim for, and otherwise 0. */
  #getOverloadLatencyMs(nowMs: number): number {
    return this.#meanLatencyMs > stallMs && this.#wasRecentlySaturated(nowMs) ? this.#meanLatencyMs : 0;
  }

  /** The leases of as many slots as there are requests in progress may be extended. */
  #expireLeases(nowMs: number): void {
    const extendedLeaseMs = Math.min(latenciesPerLease * this.#getOverloadLatencyMs(nowMs), maxLeaseMs);
    for (const [slot, startMs] of this.#leases) {
      const ageMs = nowMs - startMs;
      if (ageMs < settlingMs || (ageMs < extendedLeaseMs && this.#leases.size <= this.#requestCount)) return;
      this.#leases.delete(slot);
    }
  }

  /** Ends the leases that began before the last served request was sent, if most slots have had no response within the mean latency. */
  #expireOvertakenLeases(nowMs: number): void {
    if (nowMs - this.#checkedAtMs < Math.max(silenceTimeoutMs, this.#meanLatencyMs)) return;
    const overtakenAtMs = Math.min(this.#lastSentAtMs ?? 0, this.#checkedAtMs);
    const servedCount = this.#servedCount;
    [this.#checkedAtMs, this.#servedCount] = [nowMs, 0];
    if (2 * servedCount >= this.#leases.size || this.#leases.size < latencySampleCount) return;
    for (const [slot, startMs] of this.#leases) {
      if (startMs >= overtakenAtMs) return;
      this.#leases.delete(slot);
    }
  }

  #admitQueued(nowMs: number): void {
    if (this.#queue.size > 0 && this.#meanLatencyMs <= stallMs && this.#wasRecentlySaturated(nowMs)) this.#expireOvertakenLeases(nowMs);
    this.#expireLeases(nowMs);
    for (const waiter of this.#queue) {
      if (this.#leases.size >= this.#limit) return;
      this.#queue.delete(waiter);
      this.#startCount++;
      this.#limiter.recordStart(nowMs, nowMs - waiter.arrivedAtMs);
      this.#overload.limiter.recordStart(nowMs, nowMs - waiter.arrivedAtMs);
      waiter.slot = new Slot(this);
      waiter.wake?.();
    }
  }

  #getOldestWaitMs(nowMs: number): number {
    return nowMs - (this.#queue.values().next().value?.arrivedAtMs ?? nowMs);
  }

  /** Reports whether the slots are held by transactions that wait for something other than capacity. */
  #isBlocked(nowMs: number, maxDelayMs: number): boolean {
    const oldestLeaseMs = nowMs - (this.#leases.values().next().value ?? nowMs);
    return nowMs >= this.#saturatedUntilMs && (maxDelayMs >= settlingMs / 2 || oldestLeaseMs >= maxDelayMs);
  }

  #setLimit(nowMs: number, limit: number): void {
    this.#limit = Math.min(limit, 2 * this.#limit, maxLimit);
    this.#limitSetAtMs = nowMs;
  }

  /** Without responses, the running transactions wait for a failover or for each other. The backlog of an overload would keep servers silent. */
  #raiseLimitIfSilent(nowMs: number): void {
    const silenceMs = Math.min(nowMs - this.#limitSetAtMs, this.#getOldestWaitMs(nowMs));
    if (silenceMs < silenceTimeoutMs || nowMs < this.#saturatedUntilMs) return;
    // The servers are not slow if they were prompt until the silence, or if most of the running transactions have no request.
    const wasServedPromptly = this.#lastSentAtMs !== undefined && this.#meanLatencyMs < pollMs;
    const isRecovering = this.#wasRecentlySaturated(nowMs) && !wasServedPromptly && 2 * this.#requestCount >= this.#leases.size;
    this.#setLimit(nowMs, Math.min((this.#limit * 3) >> 1, isRecovering ? Math.max(this.#limit, initialLimit) : maxLimit));
  }
}
