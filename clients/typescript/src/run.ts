import { requireCompletion } from "./completion.js";
import { TransactionHandle } from "./handle.js";
import { limits } from "./keyspace.js";
import type { ReadSet } from "./reads.js";
import { Scope } from "./scope.js";
import type { Transaction } from "./transaction.js";
import type { WriteSet } from "./writeset.js";

const firstValidationReadCount = 500;
const viewObjectsPerRead = limits.readObjects / (2 * firstValidationReadCount);
// The server grants at least this many run times, up to its longest lease, which it renews only within twice its duration.
const runTimesPerLease = 3;
const maxRenewedLeaseCount = 3;

/** One execution of a transaction function. */
export class Run {
  /** Ends the run whatever the function does: a read failed, work was not awaited, or a rerun is due. */
  runError: unknown;
  readonly isReadOnly: boolean;
  /** The duration of the function, without its requests. */
  runMs = 0;
  longestCallGapMs = 0;
  readonly #scope: Scope;
  readonly writes: WriteSet;
  #readCount = 0;
  #callCount = 0;
  #nextValidation: number;

  constructor(readonly reads: ReadSet) {
    this.isReadOnly = reads.state.isReadOnly;
    this.#scope = new Scope(this, undefined, reads.batch?.writes);
    this.writes = this.#scope.writes;
    this.#nextValidation = reads.state.view?.nextValidation ?? firstValidationReadCount;
  }

  /** Code that was not awaited may have failed the run since its function returned. */
  beginAttempt(): void {
    if (this.runError) throw this.runError;
  }

  /** Runs body until it settles or the deadline ends. */
  async execute<T>(body: (transaction: Transaction) => T | Promise<T>): Promise<T> {
    const { requester } = this.reads.state;
    requester.longestCallGapMs = 0;
    requester.callGapStartMs = performance.now();
    const startMs = requester.callGapStartMs - requester.totalCallMs;
    try {
      const result = await this.#scope.execute(() => requester.deadline.race(Promise.resolve(body(new TransactionHandle(this, this.#scope)))));
      if (!this.isReadOnly) requireCompletion("body", result);
      return result;
    } finally {
      const endMs = performance.now();
      requester.recordCallGap(endMs);
      this.longestCallGapMs = requester.longestCallGapMs;
      this.runMs = endMs - requester.totalCallMs - startMs;
    }
  }

  /** Reports whether a lock with leaseMs would expire during a run like this one, and so only delay the other writers. */
  outlastsLease(leaseMs: number): boolean {
    const isLongestLease = leaseMs < runTimesPerLease * this.runMs;
    return isLongestLease && (this.longestCallGapMs > leaseMs || this.runMs > maxRenewedLeaseCount * leaseMs);
  }

  /** A failed validation ends a run before its read set is known, so the distinct objects of a view's wide reads count little. */
  #weighReads(): number {
    const objectCount = this.reads.items.size;
    return this.isReadOnly ? Math.max(this.#callCount, this.#readCount - objectCount, objectCount / viewObjectsPerRead) : this.#readCount;
  }

  /** Runs load, whose failure ends the run. It validates at doubling intervals, so that a loop over stale copies ends (S8). */
  async read<T>(itemCount: number, load: () => Promise<T>): Promise<T> {
    try {
      this.reads.state.requester.deadline.throwIfEnded();
      const { viewRun } = this.reads;
      const weight = this.#weighReads();
      this.#readCount += Math.max(itemCount, 1);
      this.#callCount++;
      if (weight >= this.#nextValidation) {
        this.#nextValidation = 2 * this.#weighReads();
        if (viewRun) viewRun.view.nextValidation = this.#nextValidation;
        await (viewRun?.validate() ?? this.reads.validate(false));
      }
      const result = await load();
      if (viewRun?.shouldValidateEarly()) await viewRun.validateEarly();
      return result;
    } catch (error) {
      this.runError ??= error;
      throw error;
    }
  }
}
