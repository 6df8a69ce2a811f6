import { QGraphError } from "./errors.js";

/** Limits how long a call may take. */
export interface CallOptions {
  /** Default: the client's `timeoutMs`. `Infinity` is no limit. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export const maxTimerMs = 2 ** 31 - 1;

/** The end of one call, by timeout or by signal. It must be disposed. */
export class Deadline {
  #error: QGraphError | undefined;
  readonly #listeners = new Set<(error: QGraphError) => void>();
  readonly #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #endsAtMs: number;
  readonly #onTimeout: () => void;
  readonly #signal: AbortSignal | undefined;
  readonly #onAbort = () => this.end(new QGraphError("aborted", "the signal was aborted", { cause: this.#signal?.reason }));

  constructor(timeoutMs: number, signal?: AbortSignal) {
    this.#endsAtMs = performance.now() + timeoutMs;
    this.#onTimeout = () => this.end(new QGraphError("timeout", `timed out after ${timeoutMs} ms`));
    if (timeoutMs <= maxTimerMs) this.#timer = setTimeout(this.#onTimeout, timeoutMs);
    this.#signal = signal;
    if (signal?.aborted) this.#onAbort();
    signal?.addEventListener("abort", this.#onAbort);
  }

  end(error: QGraphError): void {
    this.#error ??= error;
    for (const listener of this.#listeners) listener(this.#error);
  }

  dispose(): void {
    clearTimeout(this.#timer);
    this.#signal?.removeEventListener("abort", this.#onAbort);
  }

  /** Returns the whole milliseconds that are left, or 0 for no limit. */
  getTimeoutMs(): number {
    return this.#endsAtMs === Infinity ? 0 : Math.floor(Math.min(Math.max(this.#endsAtMs - performance.now(), 1), 3_600_000));
  }

  /** It reads the clock, because no timer fires while a function loops over local reads. */
  throwIfEnded(): void {
    if (!this.#error && performance.now() >= this.#endsAtMs) this.#onTimeout();
    if (this.#error) throw this.#error;
  }

  /** Settles as promise does, or rejects when the deadline ends. */
  race<T>(promise: Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      if (this.#error) reject(this.#error);
      this.#listeners.add(reject);
      promise.then(resolve, reject).finally(() => this.#listeners.delete(reject));
    });
  }

  /** Waits for durationMs. `onStart` receives a function that ends the wait early. */
  async sleep(durationMs: number, onStart?: (wake: () => void) => void): Promise<void> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    try {
      await this.race(
        new Promise<void>((resolve) => {
          timer = setTimeout(resolve, durationMs);
          onStart?.(resolve);
        }),
      );
    } finally {
      clearTimeout(timer);
    }
  }
}

/** An exponential schedule of delays. */
export interface Backoff {
  readonly firstMs: number;
  readonly limitMs: number;
}

/** Returns a delay between half and all of the schedule's step. */
export function drawDelayMs({ firstMs, limitMs }: Backoff, retryCount: number): number {
  return (Math.min(firstMs * 2 ** retryCount, limitMs) * (1 + Math.random())) / 2;
}
