import type { Member } from "./batch.js";
import { commitRun } from "./commit.js";
import { drawDelayMs } from "./deadline.js";
import { conflictSignal, grantSignal, hasCode, leftBatchSignal, PendingError, QGraphError, waitSignal } from "./errors.js";
import { checkName, encodeText, limits, quote } from "./keyspace.js";
import { Locker, type LockTable } from "./lock.js";
import { decodeItem, encodeContent } from "./object.js";
import type { Stats } from "./options.js";
import { drawRandom } from "./random.js";
import { ReadSet, type TransactionState } from "./reads.js";
import { Requester } from "./requester.js";
import { Run } from "./run.js";
import type { Transaction } from "./transaction.js";
import { View } from "./view.js";
import { applyChange } from "./writes.js";

/** An update fails after this many runs that were too slow for their lock, because it would otherwise run until its timeout. */
const maxUnlockedRuns = 2;

const waitBackoff = { firstMs: 20, limitMs: 1000 };
/** The value of an idempotency record that the servers have yet to date. A longer one marks a cancelled key. */
const undatedRecord = new Uint8Array([0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff]);

/** Reports whether runError was caused by the arguments of a read. */
function isRefusedRead(runError: unknown): boolean {
  return runError instanceof TypeError || hasCode(runError, "permission_denied", "too_large", "invalid", "bound");
}

/** Runs one transaction function until it commits or fails for good. */
export class Runner<T> implements TransactionState {
  readonly id = drawRandom() | 1n;
  readonly stats: Stats = { attempts: 0, cacheHits: 0, cacheMisses: 0, replayed: false, conflicts: [] };
  view: View | undefined;
  priority = 0n;
  locker: Locker;
  member: Member | undefined;
  #secondLastRun: Run | undefined;
  #unlockedRunCount = 0;

  constructor(
    public requester: Requester,
    locks: LockTable,
    readonly isReadOnly: boolean,
    readonly body: (transaction: Transaction) => T | Promise<T>,
    readonly idempotencyKey?: string,
    readonly annotation?: string,
  ) {
    requester.conflicts = this.stats.conflicts;
    this.locker = new Locker(this, locks);
    this.view = isReadOnly ? new View() : undefined;
  }

  async execute(): Promise<T | undefined> {
    try {
      for (;;) {
        const run = await this.#beginRun();
        try {
          const result = await this.#runOnce(run);
          this.requester.budget.deposit();
          return result;
        } catch (error) {
          await this.#prepareRerun(run, error);
        }
      }
    } finally {
      this.locker.releaseLock();
      this.view?.releaseLease();
    }
  }

  /** Throws error unless it asks for another run. */
  async #prepareRerun(run: Run, error: unknown): Promise<void> {
    if (error === grantSignal) return;
    if (this.member) this.#leaveBatch(this.member, run, error);
    else if (error === waitSignal) return this.#waitForChange(run.reads);
    else if (error !== conflictSignal) {
      // A stale copy may have named the unavailable key, and would otherwise fail every later transaction too.
      if (hasCode(error, "unavailable")) run.reads.dropCachedCopies();
      throw error;
    }
    this.locker.releaseLock();
    try {
      if (this.locker.shouldLockAfterConflict()) await this.locker.requestLock();
    } catch (lockError) {
      if (lockError !== conflictSignal) throw lockError;
    }
  }

  /** Follows a run that ended with error during its turn. A failed read may be caused by the other members (M3). */
  #leaveBatch(member: Member, run: Run, error: unknown): void {
    run.runError ??= error;
    member.skipTurn();
    if (error === waitSignal) this.#forgetFailures(); // a run outside the batch finds what to wait for
    else if (error === leftBatchSignal) this.locker.recordLeave();
    else if (error !== conflictSignal) this.locker.runsAlone = true;
  }

  #forgetFailures(): void {
    this.priority = 0n;
    this.view &&= new View();
    const { router, deadline, budget, slot, isBackground, maxQueueDelayMs, conflicts } = this.requester;
    this.requester = Object.assign(new Requester(router, deadline, budget), { slot, isBackground, maxQueueDelayMs, conflicts });
    this.locker = new Locker(this, this.locker.table);
  }

  /** Returns once the reads of run, which writes nothing, are known to have been current (S8). */
  #validateRun(run: Run): Promise<void> {
    this.locker.lastRun = run;
    return this.member?.finish(run, false) ?? run.reads.viewRun?.validate(run.runMs) ?? run.reads.validate(true);
  }

  async #commit(run: Run): Promise<void> {
    this.locker.lastRun = run;
    if (this.member) return this.member.finish(run, true);
    const needsLock = !this.requester.lock && this.locker.listContendedKeys().length > 0;
    if (needsLock && (await this.locker.requestLock())) throw grantSignal;
    return commitRun(run);
  }

  async #beginRun(): Promise<Run> {
    const { requester } = this;
    const sessionServer = await requester.getSessionServer();
    this.priority ||= sessionServer.getClusterTime();
    const run = new Run(new ReadSet(this, sessionServer));
    run.reads.prefetch(requester.refreshedItems.splice(0));
    if (requester.lock) run.reads.prefetch(this.locker.lastRun!.reads.listReusableItems());
    if (this.member) return run;
    const { lock } = requester;
    const { lastRun } = this.locker;
    const lastRuns = [lastRun, this.#secondLastRun ?? lastRun];
    if (lock && lastRuns.every((earlier) => earlier!.outlastsLease(lock.grant.leaseUs / 1000))) {
      if (this.#unlockedRunCount++ === maxUnlockedRuns) {
        const duration = `${Math.round(lastRun!.runMs)} ms, which is too long for a lock of ${lock.grant.leaseUs / 1000} ms`;
        throw new QGraphError("too_large", `the function takes ${duration}, and other transactions keep changing its objects`);
      }
      lock.release(); // the run goes on as after an expiry
    }
    this.#secondLastRun = lastRun;
    this.locker.lastRun = run;
    return run;
  }

  async #runOnce(run: Run): Promise<T | undefined> {
    this.stats.attempts++;
    if (this.idempotencyKey !== undefined && !(await this.#claimIdempotencyKey(run, this.idempotencyKey))) return undefined;
    let result: T;
    try {
      result = await run.execute(this.body);
    } catch (error) {
      const { runError } = run;
      if (runError && (this.member || !isRefusedRead(runError))) throw runError;
      if (hasCode(runError, "permission_denied")) run.reads.viewRun?.recordDenial();
      // The error, or the arguments of the refused read, may be the result of a stale read (S8).
      await this.#validateRun(run);
      if (runError) throw runError;
      // Here, PendingError would claim that this transaction may commit.
      throw error instanceof PendingError ? new QGraphError("invalid", "the function threw another transaction's PendingError", { cause: error }) : error;
    }
    if (!this.isReadOnly && this.stats.attempts === 1) run.reads.reportFollowedRefs();
    if (run.writes.changes.size > 0) {
      await this.#commit(run);
    } else {
      await this.#validateRun(run);
      if (run.runError && !this.isReadOnly) throw run.runError; // code that was not awaited tried to write meanwhile
    }
    return result;
  }

  /** Returns false if the key was committed before. Otherwise it adds the key's record to the writes. */
  async #claimIdempotencyKey(run: Run, idempotencyKey: string): Promise<boolean> {
    const { reads, writes } = run;
    const prefix = reads.sessionServer.welcome.idempotencyPrefix;
    checkName("idempotency key", idempotencyKey, limits.keyBytes - encodeText(prefix).length);
    const key = prefix + idempotencyKey;
    const stored = await reads.loadOne({ key, counter: "" }, true);
    const record = applyChange(key, writes.getChange(key), () => decodeItem(stored)); // an earlier member may have written it
    if (!record.exists) {
      writes.updateChange(key, () => ({ content: encodeContent(undatedRecord, []) }));
      return true;
    }
    await this.#validateRun(run);
    if (record.value.length > undatedRecord.length) throw new QGraphError("invalid", `idempotency key ${quote(idempotencyKey)} was cancelled by Resolve`);
    this.stats.replayed = true;
    return false;
  }

  /** Returns once the read set is stale. */
  async #waitForChange(reads: ReadSet): Promise<void> {
    this.locker.releaseLock();
    this.view?.releaseLease();
    for (let validationCount = 0; ; validationCount++) {
      try {
        await this.#validateAndSleep(reads, validationCount);
      } catch (error) {
        if (error === conflictSignal) return this.#forgetFailures();
        if (!hasCode(error, "overloaded")) throw error;
        this.requester.slot?.finish(); // the transaction is asleep, so a refusal only delays it
        await this.requester.deadline.sleep(drawDelayMs(waitBackoff, validationCount));
      }
    }
  }

  /**
   * Throws conflictSignal if reads is stale, and otherwise returns once it may have become so. waitBackoff limits the
   * rate of validations after spurious wake-ups, and if the server accepts no wait. One commit may wake every wait of a
   * client, so a validation needs a slot, which the rerun takes over.
   */
  async #validateAndSleep(reads: ReadSet, validationCount: number): Promise<void> {
    const { requester } = this;
    requester.slot?.finish();
    requester.slot &&= await requester.slot.admission.admit(requester.deadline, Infinity);
    const sessionServer = await requester.getSessionServer();
    const wait = drawRandom() | 1n;
    sessionServer.waits.set(wait, () => {});
    try {
      const response = await requester.call({ case: "validate", value: { parts: reads.buildParts().build(), wait } });
      requester.slot?.finish();
      requester.outage.reset(); // a wait may outlast any number of failovers
      const hasWait = response.hasWait && !requester.detour; // only the loss of the session server would be noticed
      if (validationCount > 0 || !hasWait) await requester.deadline.sleep(drawDelayMs(waitBackoff, validationCount));
      while (hasWait && sessionServer === (await requester.getSessionServer()) && sessionServer.waits.has(wait)) {
        await requester.deadline.sleep(waitBackoff.limitMs, (resolve) => sessionServer.waits.set(wait, resolve));
      }
    } finally {
      sessionServer.waits.delete(wait);
    }
  }
}
