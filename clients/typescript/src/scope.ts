import { drainMicrotasks, getContext, hasAsyncContext, runWithContext } from "#async";
import { QGraphError } from "./errors.js";
import { quote } from "./keyspace.js";
import { WriteSet } from "./writeset.js";

/** What the scopes of one run share. */
interface RunStatus {
  readonly isReadOnly: boolean;
  runError: unknown;
}

/** A put through writes, after a read of key that overlapped the change in overlay. */
interface StalePut {
  readonly key: string;
  readonly writes: WriteSet;
  readonly overlay: WriteSet;
  /** Whether the read saw that change. If so, the put is stale if overlay is discarded, and otherwise if it is merged. */
  readonly includesChange: boolean;
}

/** A read by reader that preceded the functions of some nests, although those were called first. */
interface EarlyRead {
  readonly reader: Scope;
  /** The number of the run's last call of nest before the read. */
  readonly lastNestNumber: number;
  /** The startCount of the run at the read. */
  readonly lastStartNumber: number;
  /** The overlays of the open nests for which the read did not wait. */
  readonly openOverlays: WriteSet[];
}

/** An EarlyRead by a scan or a query, of each key that satisfies containsKey, whether or not it exists. */
interface EarlyRangeRead extends EarlyRead {
  readonly containsKey: (key: string) => boolean;
  /** The keys that have been read after their change by a nest that this read has missed. */
  readonly rereadKeys: Set<string>;
}

/** The nests of one run, and the reads that have missed them. */
interface NestHistory {
  callCount: number;
  /** The number of nests whose functions have started. */
  startCount: number;
  earlyReads?: Map<string, Set<EarlyRead>>;
  earlyRangeReads?: EarlyRangeRead[];
  /** For each key, the nests that have changed its body, directly or in a nest of their own. */
  writingNests?: Map<string, Set<Scope>>;
}

const missingAwaitMessage = "a transaction function returned before its work had finished; is an await missing?";

/** A transaction function, or a function passed to `nest`, with its writes and its unfinished calls. */
export class Scope {
  readonly writes: WriteSet;
  /** The first refused write. It fails the scope even if the function catches it. */
  writeError: unknown;
  readonly #run: RunStatus;
  readonly #parent: Scope | undefined;
  #state: "running" | "returned" | "failed" = "running";
  readonly #pendingReads = new Set<Promise<unknown>>();
  /** The call of #waitForActiveReads in progress, which the failed reads share. */
  #activeReadsEnd: Promise<void> | undefined;
  #hasAsyncCall = false;
  /** Nested scopes run one at a time. This settles when the last queued one ends, and is undefined if there is none. */
  #lastNest: Promise<unknown> | undefined;
  #child: Scope | undefined;
  /** Shared by the scopes of one run. */
  readonly #stalePuts: StalePut[];
  /** Shared by the scopes of one run. */
  readonly #nestHistory: NestHistory;
  #queuedNestCount = 0;
  /** The startCount of the run when this scope's function started, or 0. */
  #startNumber = 0;
  /** The number of the call of nest that created this scope, or 0. */
  #nestNumber = 0;
  /** The result of #findCertainCaller for that call. */
  #nestCaller: Scope | undefined;

  // Without an asynchronous context, these attribute a call on an outer scope to this one.
  #mayHaveResumed = false;
  #hasGuessedCall = false;
  #declaresArgument = false;
  /** Takes the guessed calls that are probably from concurrent code. It shares writes, and its calls may outlast the function. */
  #concurrentScope: Scope | undefined;

  constructor(run: RunStatus, parent?: Scope, earlierWrites = parent?.writes, writes = new WriteSet(earlierWrites)) {
    this.#run = run;
    this.#parent = parent;
    this.#stalePuts = parent ? parent.#stalePuts : [];
    this.#nestHistory = parent ? parent.#nestHistory : { callCount: 0, startCount: 0 };
    this.writes = writes;
  }

  /** Returns the scope that the calling code belongs to: a nested function may use an outer transaction object. */
  findCaller(call: "read" | "write" | "nest"): Scope {
    const context = getContext();
    const isContextKnown = context instanceof Scope && context.#isWithin(this);
    let scope = isContextKnown ? context : this;
    if (!isContextKnown && !hasAsyncContext) {
      let isConcurrent = false;
      for (let child = scope.#child; child && child.#mayHaveResumed; child = child.#child) {
        // A function that declares the argument is expected to nest through it.
        if (call === "nest" && child.#declaresArgument) break;
        child.#hasGuessedCall = true;
        isConcurrent ||= child.#declaresArgument;
        scope = child;
      }
      if (isConcurrent) scope = scope.#concurrentScope ??= new Scope(this.#run, scope.#parent, undefined, scope.writes);
    }
    scope.checkRunning();
    return scope;
  }

  #isWithin(ancestor: Scope): boolean {
    return this === ancestor || (this.#parent !== undefined && this.#parent.#isWithin(ancestor));
  }

  /** A call after the function has returned also fails the run, whose writes would be incomplete. */
  checkRunning(): void {
    if (this.#run.runError) throw this.#run.runError;
    this.#parent?.checkRunning();
    if (this.#state === "running") return;
    const error = new QGraphError("transaction_done", missingAwaitMessage);
    if (this.#state === "returned" && !this.#run.isReadOnly) this.#run.runError = error;
    throw error;
  }

  /**
   * Runs read, which must end before the function does. A failure is reported once the other reads in
   * progress have ended, so that a function may catch the error of a `Promise.all` and return. That excludes
   * the reads that wait for a nest, which may be waiting for this failure.
   */
  async trackRead<T>(read: () => Promise<T>): Promise<T> {
    if (this.#run.isReadOnly) return read();
    const result = read();
    this.#hasAsyncCall = true;
    this.#pendingReads.add(result);
    try {
      return await result.finally(() => this.#pendingReads.delete(result));
    } catch (error) {
      if (this.#run.runError) throw error;
      await drainMicrotasks();
      if (this.#hasActiveReads()) await (this.#activeReadsEnd ??= this.#waitForActiveReads()).then(drainMicrotasks);
      throw error;
    }
  }

  /** Reports whether any read is in progress and does not wait for a nest. */
  #hasActiveReads(): boolean {
    return this.#pendingReads.size > this.writes.waiterCount;
  }

  /** Resolves once #hasActiveReads, which must be true, is false, or the run has failed. */
  async #waitForActiveReads(): Promise<void> {
    do {
      const reads = this.writes.waiterCount === 0 ? this.#pendingReads : [Promise.race(this.#pendingReads)];
      await Promise.race([Promise.allSettled(reads), this.writes.waitForNextWaiter()]);
      if (this.#run.runError) break;
      await drainMicrotasks();
    } while (this.#hasActiveReads());
    this.#activeReadsEnd = undefined;
  }

  /** Returns this scope, or handleScope if findCaller may have guessed: the call may then come from concurrent code. */
  #findCertainCaller(handleScope: Scope): Scope {
    return hasAsyncContext || getContext() === this ? this : handleScope;
  }

  /** Describes a read that is now made through the transaction object of handleScope. Returns undefined if it precedes no nest. */
  describeEarlyRead(handleScope: Scope, isQuery = false): EarlyRead | undefined {
    const reader = this.#findCertainCaller(handleScope);
    let queuedNestCount = 0;
    for (let scope: Scope | undefined = reader; scope; scope = scope.#child) queuedNestCount += scope.#queuedNestCount;
    const openOverlays: WriteSet[] = [];
    for (let scope = this.#child; scope && isQuery; scope = scope.#child) openOverlays.push(scope.writes);
    if (queuedNestCount + openOverlays.length === 0) return undefined;
    return { reader, lastNestNumber: this.#nestHistory.callCount, lastStartNumber: this.#nestHistory.startCount, openOverlays };
  }

  /** Records a read of keys through the transaction object of handleScope, if it precedes a queued nest or, for rereadKeys, follows an EarlyRangeRead. */
  recordRead(keys: readonly string[], handleScope: Scope, rereadKeys = keys): void {
    for (const key of this.#nestHistory.earlyRangeReads ? rereadKeys : []) {
      for (const read of this.#findCertainCaller(handleScope).#listRangeReads(key)) {
        if (this.#listMissedOverlays(read, key).some((overlay) => !overlay.isDiscarded)) read.rereadKeys.add(key);
      }
    }
    const read = this.describeEarlyRead(handleScope);
    if (!read) return;
    const earlyReads = (this.#nestHistory.earlyReads ??= new Map<string, Set<EarlyRead>>());
    for (const key of keys) earlyReads.set(key, (earlyReads.get(key) ?? new Set<EarlyRead>()).add(read));
  }

  /** Records read, if any, as an EarlyRangeRead. */
  recordRangeRead(read: EarlyRead | undefined, containsKey: (key: string) => boolean): void {
    if (read) (this.#nestHistory.earlyRangeReads ??= []).push({ ...read, containsKey, rereadKeys: new Set() });
  }

  /** Records that this scope has changed the body of key. */
  recordWrite(key: string): void {
    if (!this.#parent) return;
    const writingNests = (this.#nestHistory.writingNests ??= new Map<string, Set<Scope>>());
    const nests = writingNests.get(key) ?? new Set<Scope>();
    writingNests.set(key, nests);
    // A #concurrentScope writes for its parent's child.
    for (let scope: Scope | undefined = this.#parent; scope; scope = scope.#parent) {
      if (scope.#child) nests.add(scope.#child);
    }
  }

  /** Returns the range reads of key that this scope may use, or none if no nest has written key. */
  #listRangeReads(key: string): EarlyRangeRead[] {
    const { earlyRangeReads = [], writingNests } = this.#nestHistory;
    if (!writingNests?.has(key)) return [];
    return earlyRangeReads.filter((read) => this.#mayUseRead(read) && read.containsKey(key) && !read.rereadKeys.has(key));
  }

  /** Returns the overlays in which the nests that read has missed have changed key. */
  #listMissedOverlays(read: EarlyRead, key: string): WriteSet[] {
    const overlays: WriteSet[] = [];
    for (const nest of this.#nestHistory.writingNests?.get(key) ?? []) {
      const wasQueued = nest.#nestNumber <= read.lastNestNumber && nest.#startNumber > read.lastStartNumber && nest.#isWithin(read.reader);
      if (wasQueued || read.openOverlays.includes(nest.writes)) overlays.push(...nest.writes.listChangingSets(key));
    }
    return overlays;
  }

  /** Reports whether this scope contains the reader, or is a nest that such a scope called after read. */
  #mayUseRead(read: EarlyRead): boolean {
    if (this.#nestNumber > read.lastNestNumber) return this.#nestCaller!.#mayUseRead(read);
    return read.reader.#isWithin(this) && !read.reader.writes.isDiscarded;
  }

  /** Records a put of key through the transaction object of handleScope. Its value may derive from a read that missed the change of a nested scope. */
  recordPut(key: string, handleScope: Scope): void {
    const writer = this.#findCertainCaller(handleScope);
    const earlyReads = this.#nestHistory.earlyReads?.get(key);
    for (const read of earlyReads ?? []) {
      if (!writer.#mayUseRead(read)) continue;
      const missedOverlays = this.#listMissedOverlays(read, key);
      if (missedOverlays.length === 0) earlyReads!.delete(read); // the put precedes the nests' changes too
      this.#recordStalePuts(key, missedOverlays);
    }
    for (const read of writer.#listRangeReads(key)) this.#recordStalePuts(key, this.#listMissedOverlays(read, key));
    this.#recordStalePuts(key, this.writes.listMissedOverlays(key));
    if (writer === this) return;
    // Concurrent code may have read key, in any ancestor, before its calls were attributed to the nested scope.
    for (let scope = this.#parent; scope; scope = scope.#parent) scope.#recordStalePuts(key, scope.writes.listMissedOverlays(key));
  }

  #recordStalePuts(key: string, missedOverlays: WriteSet[]): void {
    for (const overlay of missedOverlays) this.#stalePuts.push({ key, writes: this.writes, overlay, includesChange: false });
  }

  /** Records a put of key whose value includes the change in overlay, which is still open. */
  recordDependentPut(key: string, overlay: WriteSet): void {
    this.#stalePuts.push({ key, writes: this.writes, overlay, includesChange: true });
  }

  /** Throws if the commit would lose the write of a nested scope that has succeeded, or keep that of one that has failed. */
  #checkStalePuts(): void {
    const put = this.#stalePuts.find(({ writes, overlay, includesChange }) => !writes.isDiscarded && overlay.isDiscarded === includesChange);
    if (!put) return;
    if (put.includesChange) {
      const message = `modifyJson of key ${quote(put.key)} used the change of a slow nest that then failed; await the nest first`;
      throw (this.#run.runError = new QGraphError("invalid", message));
    }
    const message = `key ${quote(put.key)} was read before a nest that had changed it returned, and then put`;
    throw (this.#run.runError = new QGraphError("invalid", `${message}; use modifyJson, or await the nest before the read`));
  }

  /** Runs the scope's function, and throws unless all its work has succeeded. */
  async execute<T>(body: () => T | Promise<T>): Promise<T> {
    try {
      const result = await body();
      this.#state = "returned";
      const hasPendingCall = this.#pendingReads.size > 0 || this.#lastNest !== undefined;
      if (hasPendingCall) this.#run.runError ??= new QGraphError("transaction_done", missingAwaitMessage);
      // Code that was not awaited may be about to continue after a call that has just ended.
      if (this.#parent ? this.#hasAsyncCall : !this.#run.isReadOnly) await drainMicrotasks();
      if (this.#run.runError || this.writeError) throw this.#run.runError ?? this.writeError;
      if (!this.#parent) this.#checkStalePuts();
      return result;
    } catch (error) {
      this.#state = "failed";
      throw error;
    }
  }

  /** Runs body in a nested scope, after the earlier nested scopes of this one have ended. */
  async nest<T>(body: (scope: Scope) => T | Promise<T>, declaresArgument: boolean, handleScope: Scope): Promise<T> {
    this.#hasAsyncCall = true;
    const caller = this.#findCertainCaller(handleScope);
    const previous = this.#lastNest;
    let startNext = () => {};
    const ended = (this.#lastNest = new Promise<void>((resolve) => (startNext = resolve)));
    const nestNumber = ++this.#nestHistory.callCount;
    try {
      if (previous) {
        this.#queuedNestCount++;
        await previous;
        this.#queuedNestCount--;
      }
      return await this.#runChild(nestNumber, caller, body, declaresArgument);
    } finally {
      if (this.#lastNest === ended) this.#lastNest = undefined;
      startNext();
    }
  }

  async #runChild<T>(nestNumber: number, caller: Scope, body: (scope: Scope) => T | Promise<T>, declaresArgument: boolean): Promise<T> {
    this.checkRunning();
    const child = (this.#child = new Scope(this.#run, this));
    child.#startNumber = ++this.#nestHistory.startCount;
    child.#nestNumber = nestNumber;
    child.#nestCaller = caller;
    child.#declaresArgument = declaresArgument;
    queueMicrotask(() => (child.#mayHaveResumed = true));
    try {
      const result = await child.execute(() => runWithContext(child, () => body(child)));
      const concurrentScope = child.#concurrentScope;
      while (concurrentScope && concurrentScope.#pendingReads.size > 0) await Promise.allSettled(concurrentScope.#pendingReads);
      if (concurrentScope?.writeError) throw concurrentScope.writeError;
      child.writes.mergeNestIntoParent();
      return result;
    } catch (error) {
      child.writes.discard();
      if (child.#hasGuessedCall) {
        const message = "the outer transaction was used during a nest that failed; in a browser, use the argument of the nested function";
        this.#run.runError ??= new QGraphError("invalid", message, { cause: error });
      }
      throw error;
    } finally {
      this.#child = undefined;
      if (child.writes.hasWaiters) await child.writes.resumeWaiters();
    }
  }
}
