import { QGraphError } from "./errors.js";

/** A wait for a connection counts as an outage from this duration on. */
const minOutageMs = 100;
/** The part of the limit that the wait for a commit's outcome cannot use up. */
const rerunAllowanceMs = 1000;

/** Bounds the sum of a transaction's waits for a connection or a shard's leader. */
export class Outage {
  /** True while no request has been served since the last failure. */
  isOngoing = false;
  #totalMs = 0;
  #countedUntilMs = 0;

  constructor(
    readonly limitMs: number,
    readonly link: { readonly downloadedAtMs: number },
  ) {}

  /** The time until the end of a download does not count, because the response may have waited behind that. */
  #measureUncountedMs(startMs: number, nowMs = performance.now()): number {
    return nowMs - Math.max(startMs, this.#countedUntilMs, this.link.downloadedAtMs);
  }

  /** Counts the time from startMs until now, unless it has been counted. */
  record(startMs: number): void {
    const nowMs = performance.now();
    this.#totalMs += this.#measureUncountedMs(startMs, nowMs);
    this.#countedUntilMs = nowMs;
    this.isOngoing = true;
  }

  /** Forgets the time that has been counted. */
  reset(): void {
    [this.#totalMs, this.isOngoing] = [0, false];
  }

  /** Is record for the wait for a commit's outcome, which has no limit. The outcome ends the outage. */
  recordPendingTime(startMs: number): void {
    const limitMs = Math.max(this.#totalMs, this.limitMs - rerunAllowanceMs);
    this.record(startMs);
    this.#totalMs = Math.min(this.#totalMs, limitMs);
    this.isOngoing = false;
  }

  /** Settles as wait does. During an outage it rejects at the limit, so wait must be safe to abandon. */
  async limitWait<T>(wait: Promise<T>): Promise<T> {
    if (!this.isOngoing) return wait;
    const startMs = performance.now();
    try {
      return await this.#raceLimit(wait);
    } finally {
      this.record(startMs);
    }
  }

  /** Is limitWait for a search for a server, which starts an outage if it is slow. */
  async limitSearch<T>(search: Promise<T>): Promise<T> {
    const startMs = performance.now();
    try {
      return await this.#raceLimit(search);
    } finally {
      if (this.isOngoing || performance.now() - startMs >= minOutageMs) this.record(startMs);
    }
  }

  #raceLimit<T>(wait: Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      const fail = () => reject(new QGraphError("unavailable", `the transaction has waited ${this.limitMs} ms for servers or leaders`));
      const startMs = performance.now();
      let timer: ReturnType<typeof setTimeout> | undefined;
      const checkLimit = () => {
        const remainingMs = this.limitMs - this.#totalMs - this.#measureUncountedMs(startMs);
        if (remainingMs > 0) timer = setTimeout(checkLimit, remainingMs);
        else fail();
      };
      checkLimit();
      wait.then(resolve, reject).finally(() => clearTimeout(timer));
    });
  }
}
