import { QGraphError } from "./errors.js";

// This is a port of internal/base/queuedelay, which explains the rule.
const unlimitedMs = 3_600_000;
const capDurationMs = 1000;

/** Returns the option `maxQueueDelayMs`, unless it is invalid. */
export function checkMaxQueueDelay(delayMs: number | undefined): number | undefined {
  if (delayMs === undefined || (typeof delayMs === "number" && delayMs > 0)) return delayMs;
  throw new QGraphError("invalid", `maxQueueDelayMs is ${delayMs}, expected a positive number or Infinity`);
}

/** Returns the maximum queue delay of a caller. Without requestedMs it is a third of timeoutMs, of which 0 is none. */
export function chooseMaxQueueDelayMs(requestedMs: number | undefined, timeoutMs: number): number {
  const limitMs = timeoutMs || Infinity;
  return Math.ceil(Math.min(requestedMs ?? limitMs / 3, (limitMs * 3) / 4, unlimitedMs));
}

/** Decides which arrivals may join one queue. An expiry caps the queue's length, so that further refusals need no wait. */
export class QueueLimiter {
  #maxLength = 0;
  #expiredDelayMs = 0;
  #capEndsAtMs = 0;

  admit(nowMs: number, maxDelayMs: number, oldestAgeMs: number, length: number): boolean {
    if (nowMs < this.#capEndsAtMs && maxDelayMs <= this.#expiredDelayMs * 1.5 && length >= Math.max(this.#maxLength, 1)) {
      this.#capEndsAtMs = nowMs + capDurationMs;
      return false;
    }
    return oldestAgeMs <= maxDelayMs;
  }

  recordExpiry(nowMs: number, maxDelayMs: number, length: number): void {
    const hasCap = nowMs < this.#capEndsAtMs;
    this.#maxLength = hasCap ? Math.min(this.#maxLength, length) : length;
    this.#expiredDelayMs = hasCap ? Math.max(this.#expiredDelayMs, maxDelayMs) : maxDelayMs;
    this.#capEndsAtMs = nowMs + capDurationMs;
  }

  recordStart(nowMs: number, delayMs: number): void {
    if (nowMs < this.#capEndsAtMs) this.#maxLength = Math.max(this.#maxLength + 1 - Math.min(delayMs / (this.#expiredDelayMs * 0.75), 2), 0);
  }
}
