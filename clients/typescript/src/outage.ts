import type { DownloadHistory } from "./downloads.js";
import { QGraphError } from "./errors.js";

/** A wait for a connection counts as an outage from this duration on. */
const minOutageMs = 100;
/** The part of the limit that the wait for a commit's outcome cannot use up. */
const rerunAllowanceMs = 1000;
const maxLeaderTimeoutMs = 3_600_000;

/** Bounds the sum of a transaction's waits for a connection or a shard's leader. */
export class Outage {
  /** True while no request has been served since the last failure. */
  isOngoing = false;
  #totalMs = 0;
  #countedUntilMs = 0;

  constructor(
    readonly limitMs: number,
    readonly downloads: DownloadHistory,
  ) {}

  /** Downloads do not count, because the response may have waited behind them. */
  #measureUncountedMs(startMs: number, nowMs = performance.now()): number {
    const uncountedFromMs = Math.max(startMs, this.#countedUntilMs);
    return nowMs - uncountedFromMs - this.downloads.measureSinceMs(uncountedFromMs);
  }

  /** Counts the time from startMs until now, unless it has been counted. */
  record(startMs: number): void {
    const nowMs = performance.now();
    this.#totalMs += this.#measureUncountedMs(startMs, nowMs);
    this.#countedUntilMs = nowMs;
    this.isOngoing = true;
  }

  /** Returns the rest of the limit, or 0 if none has been used. Between outages only the server applies it. */
  getLeaderTimeoutMs(): number {
    return this.#totalMs > 0 ? Math.ceil(Math.min(Math.max(this.limitMs - this.#totalMs, 1), maxLeaderTimeoutMs)) : 0;
  }

  /** Forgets the time that has been counted. */
  reset(): void {
    [this.#totalMs, this.isOngoing] = [0, false];
  }

  /** Is record for a wait that an answer has ended, such as that for a commit's outcome. The answer ends the outage. */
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
