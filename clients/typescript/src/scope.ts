import { AsyncContext } from "#async_context";
import { drainMicrotasks } from "#microtasks";
import { requireCompletion } from "./completion.js";
import { QGraphError } from "./errors.js";
import { WriteSet } from "./writeset.js";

/** What the scopes of one run share. */
interface RunStatus {
  readonly isReadOnly: boolean;
  runError: unknown;
}

const missingAwaitMessage = "a transaction function returned before its work had finished; is an await missing?";
const openChildMessage =
  "a transaction was used while its nest was open; inside a nest use only the function's argument, and await each nest before any other call";
const failedNestMessage =
  "code that a failed nest has started used the outer transaction; inside a nest use only the function's argument, " +
  "and wrap a task in AsyncResource.bind if a queue that the nest has started runs it";
const pendingReadMessage = "nest was called while a read of its transaction was in progress; await each read before a nest";

/** The innermost nest that has started the running code, also through a timer. */
const currentNest = new AsyncContext<Scope>();

/**
 * A transaction function, or a function passed to `nest`, with its writes and its unfinished calls.
 * Only the innermost open scope may be used, so no read ever overlaps a change that may be undone.
 */
export class Scope {
  readonly writes: WriteSet;
  /** The first refused write. It fails the scope even if the function catches it. */
  writeError: unknown;
  readonly #run: RunStatus;
  readonly #parent: Scope | undefined;
  #state: "running" | "returned" | "failed" = "running";
  #hasOpenChild = false;
  #hasAsyncCall = false;
  readonly #pendingReads = new Set<Promise<unknown>>();
  /** Each reports the failure of a read to its caller. See trackRead. */
  readonly #heldFailures: (() => void)[] = [];
  /** The call of #releaseFailures in progress. */
  #release: Promise<void> | undefined;
  /** While the handlers of a held failure run: the reads that they have started. */
  #handlerReads: Promise<unknown>[] | undefined;

  constructor(run: RunStatus, parent?: Scope, earlierWrites = parent?.writes) {
    this.#run = run;
    this.#parent = parent;
    this.writes = new WriteSet(earlierWrites);
  }

  /** Throws unless the scope may be used now. */
  checkUsable(): void {
    this.#checkRunning();
    if (this.#hasOpenChild) throw (this.#run.runError = new QGraphError("invalid", openChildMessage));
    const nest = currentNest.getStore();
    if (nest && nest.#run === this.#run && nest.#isWithinState("failed")) throw (this.#run.runError = new QGraphError("invalid", failedNestMessage));
  }

  /** A call after the function has returned also fails the run, whose writes would be incomplete, unless a failure undoes them. */
  #checkRunning(): void {
    if (this.#run.runError) throw this.#run.runError;
    const isUndone = this.#isWithinState("failed");
    if (!isUndone && !this.#isWithinState("returned")) return;
    const error = new QGraphError("transaction_done", missingAwaitMessage);
    if (!isUndone && !this.#run.isReadOnly) this.#run.runError = error;
    throw error;
  }

  /** Reports whether this scope or an ancestor has state. */
  #isWithinState(state: "returned" | "failed"): boolean {
    return this.#state === state || (this.#parent !== undefined && this.#parent.#isWithinState(state));
  }

  /**
   * Runs read, which must end before the function does. A failure is held until the other reads in progress
   * have ended, so that a function may catch the error of a `Promise.all`, and then return or call `nest`.
   */
  async trackRead<T>(read: () => Promise<T>): Promise<T> {
    this.checkUsable();
    if (this.#run.isReadOnly) return read();
    const result = read();
    this.#hasAsyncCall = true;
    this.#pendingReads.add(result);
    this.#handlerReads?.push(result);
    try {
      return await result.finally(() => this.#pendingReads.delete(result));
    } catch (error) {
      if (this.#run.runError) throw error;
      const released = new Promise<void>((resolve) => this.#heldFailures.push(resolve));
      this.#release ??= this.#releaseFailures();
      await released;
      throw error;
    }
  }

  /** Reports each held failure in a turn of its own, so that no two handlers interleave unless they wait for a server. */
  async #releaseFailures(): Promise<void> {
    while (this.#heldFailures.length > 0) {
      await this.#waitForReads();
      for (const report of this.#heldFailures.splice(0)) {
        this.#handlerReads = [];
        report();
        await drainMicrotasks();
      }
      this.#handlerReads = undefined;
    }
    this.#release = undefined;
  }

  /** Resolves once no read is in progress or about to start, or the run has failed. */
  async #waitForReads(): Promise<void> {
    do {
      await Promise.allSettled(this.#pendingReads);
      await drainMicrotasks();
    } while (this.#pendingReads.size > 0 && !this.#run.runError);
  }

  /** Resolves once every read has ended and its handlers have run, or the run has failed. */
  async #waitForHandlers(): Promise<void> {
    while ((this.#release || this.#pendingReads.size > 0) && !this.#run.runError) await (this.#release ?? this.#waitForReads());
  }

  /** Runs the scope's function, and throws unless all its work has succeeded. */
  async execute<T>(body: () => T | Promise<T>): Promise<T> {
    try {
      const result = await body();
      // The first failure ends a `Promise.all`. The function is not at fault for the handlers of those that were held with it.
      const hasAwaitedOwnReads = this.#handlerReads?.every((read) => !this.#pendingReads.has(read));
      if (hasAwaitedOwnReads && !this.#hasOpenChild) await this.#waitForHandlers();
      this.#state = "returned";
      const hasPendingCall = this.#pendingReads.size > 0 || this.#heldFailures.length > 0 || this.#hasOpenChild;
      if (hasPendingCall) this.#run.runError ??= new QGraphError("transaction_done", missingAwaitMessage);
      // Code that was not awaited may be about to continue after a call that has just ended.
      if (this.#parent ? this.#hasAsyncCall : !this.#run.isReadOnly) await drainMicrotasks();
      if (this.#run.runError || this.writeError) throw this.#run.runError ?? this.writeError;
      return result;
    } catch (error) {
      this.#state = "failed";
      throw error;
    }
  }

  /** Runs body in a nested scope, whose writes count only if it succeeds. */
  async nest<T>(body: (scope: Scope) => T | Promise<T>): Promise<T> {
    this.checkUsable();
    if (this.#pendingReads.size > 0) throw (this.#run.runError = new QGraphError("invalid", pendingReadMessage));
    const child = new Scope(this.#run, this);
    this.#hasAsyncCall = this.#hasOpenChild = true;
    try {
      const result = await child.execute(() => currentNest.run(child, () => body(child)));
      if (!this.#run.isReadOnly) requireCompletion("the body of nest", result);
      child.writes.mergeIntoParent();
      return result;
    } catch (error) {
      // The child stays open while the handlers of its reads run, so that none of them can write through this scope.
      if (child.#hasAsyncCall) await drainMicrotasks();
      await child.#waitForHandlers();
      throw error;
    } finally {
      this.#hasOpenChild = false;
    }
  }
}
