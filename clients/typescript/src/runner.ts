import { create } from "@bufbuild/protobuf";
import { formatAttempt, resolveAttempt } from "./attempt.js";
import type { Connection } from "./connection.js";
import { drawDelayMs } from "./deadline.js";
import { conflictSignal, convertFailure, PendingError, QGraphError, waitSignal } from "./errors.js";
import { checkName, encodeText, hashKey, limits, quote } from "./keyspace.js";
import { decodeItem, encodeContent } from "./object.js";
import type { Stats } from "./options.js";
import { drawRandom } from "./random.js";
import { ReadSet, type TransactionState } from "./reads.js";
import { Requester } from "./requester.js";
import { Run, type Transaction } from "./transaction.js";
import * as wire from "./wire.js";
import { addToPart } from "./writes.js";

const waitBackoff = { firstMs: 20, limitMs: 1000 };
// A transaction holds its read set after this many conflicts, or after one if the set is this wide.
const conflictsBeforeHold = 3;
const wideReadObjects = 32;
/** An idempotency record holds the cluster time. A longer one marks a cancelled key. */
const committedRecordBytes = 8;

/** Runs one transaction function until it commits or fails for good. */
export class Runner<T> implements TransactionState {
  readonly id = drawRandom() | 1n;
  readonly stats: Stats = { attempts: 0, cacheHits: 0, cacheMisses: 0, replayed: false };
  readonly reservedKeys = new Set<string>();
  priority = 0n;
  #holdCount = 0;

  constructor(
    public requester: Requester,
    readonly isReadOnly: boolean,
    readonly body: (transaction: Transaction) => T | Promise<T>,
    readonly idempotencyKey?: string,
  ) {}

  async execute(): Promise<T | undefined> {
    let run: Run | undefined;
    try {
      for (;;) {
        run = await this.#beginRun(run);
        try {
          const result = await this.#runOnce(run);
          this.requester.budget.deposit();
          return result;
        } catch (error) {
          if (error === waitSignal) await this.#waitForChange(run.reads);
          else if (error !== conflictSignal) throw error;
        }
      }
    } finally {
      if (run) this.#releaseReservations(run.reads.home);
    }
  }

  /** Starts a run. If the transaction starves, it first holds the previous run's read set. */
  async #beginRun(previous: Run | undefined): Promise<Run> {
    const { requester } = this;
    const home = await requester.getHome();
    this.priority ||= home.getClusterTime();
    const run = new Run(new ReadSet(this, home));
    run.reads.prefetch(requester.refreshedItems.splice(0));
    if (!previous || requester.conflictCount < (previous.reads.items.size < wideReadObjects ? conflictsBeforeHold : 1)) return run;
    const held = [...previous.reads.items.values()].filter((item) => this.isReadOnly || !item.hot); // a hot key has its own queue
    for (const item of held) this.reservedKeys.add(item.key);
    const holdMs = Math.round(Math.min(Math.max(2 * (run.startedAtMs - previous.startedAtMs), 10), 1000));
    if (++this.#holdCount > 1 && this.isReadOnly) {
      // Repeated holds of all clients start together, and so leave writers the time in between.
      const periodMicroseconds = 2 ** (Math.floor(Math.log2(holdMs * 1000)) + 2);
      await requester.deadline.sleep((periodMicroseconds - (Number(home.getClusterTime()) % periodMicroseconds)) / 1000);
      run.startedAtMs = performance.now();
    }
    try {
      run.reads.prefetch(await requester.readItems(held, { mode: wire.ReadMode.HOLD, holdMs, transaction: this.id, priority: this.priority }));
    } catch (error) {
      if (error !== conflictSignal) throw error; // a refused hold costs only its benefit
    }
    return run;
  }

  async #runOnce(run: Run): Promise<T | undefined> {
    this.stats.attempts++;
    if (this.idempotencyKey !== undefined && !(await this.#claimIdempotencyKey(run, this.idempotencyKey))) return undefined;
    let result: T;
    try {
      result = await this.body(run);
      if (run.runError || run.writeError) throw run.writeError;
    } catch (error) {
      run.isRunning = false;
      if (run.runError) throw run.runError;
      // The error may be the result of a stale read (S8).
      await run.reads.validate(true);
      // Here, PendingError would claim that this transaction may commit.
      throw error instanceof PendingError ? new QGraphError("invalid", "the function threw another transaction's PendingError", { cause: error }) : error;
    }
    run.isRunning = false;
    await (run.writes.changes.size === 0 ? run.reads.validate(true) : this.#commit(run));
    return result;
  }

  /** Returns false if the key was committed before. Otherwise it adds the key's record to the writes. */
  async #claimIdempotencyKey({ reads, writes }: Run, idempotencyKey: string): Promise<boolean> {
    const prefix = reads.home.welcome.idempotencyPrefix;
    checkName("idempotency key", idempotencyKey, limits.keyBytes - encodeText(prefix).length);
    const key = prefix + idempotencyKey;
    const record = decodeItem(await reads.loadOne({ key, counter: "" }, true));
    if (!record.exists) {
      const time = new DataView(new ArrayBuffer(committedRecordBytes));
      time.setBigUint64(0, reads.home.getClusterTime());
      writes.set(key, { content: encodeContent(new Uint8Array(time.buffer), []) });
      return true;
    }
    await reads.validate(true);
    if (record.value.length > committedRecordBytes) throw new QGraphError("invalid", `idempotency key ${quote(idempotencyKey)} was cancelled by Resolve`);
    this.stats.replayed = true;
    return false;
  }

  #buildCommit({ reads, writes }: Run, home: Connection): wire.Commit {
    const parts = reads.buildParts();
    for (const [key, change] of writes.changes) addToPart(parts.getPart(key), key, change);
    // A large attempt is dated about a second per MiB ahead, to allow for its transfer.
    const byteCount = writes.byteCount + 64 * reads.items.size;
    const leadMicroseconds = this.requester.attemptLeadMs * 1000 + (byteCount > 65_536 ? byteCount : 0);
    return create(wire.CommitSchema, {
      attemptTime: home.getClusterTime() + BigInt(leadMicroseconds),
      attemptNonce: drawRandom(),
      transaction: this.id,
      priority: this.priority,
      retryCount: this.requester.failoverCount,
      parts: parts.build(),
    });
  }

  /** Makes one attempt and sends it once (S3). It throws conflictSignal only if the attempt did not commit. */
  async #commit(run: Run): Promise<void> {
    const { requester } = this;
    const home = await requester.getHome();
    const commit = this.#buildCommit(run, home);
    run.reads.forgetEndedReservations();
    const sentAtMs = performance.now();
    const response = await requester.deadline.race(home.call(create(wire.RequestSchema, { commit }))).catch(() => undefined);
    if (!response || response.failure?.code === wire.Code.IN_DOUBT) {
      await this.#resolveCommit(commit, home, sentAtMs);
    } else if (response.failure) {
      requester.recordResponse(response, sentAtMs);
      return this.#handleRefusal(response.failure, run, home);
    }
    home.acknowledge(create(wire.AcknowledgeSchema, { attemptTime: commit.attemptTime, attemptNonce: commit.attemptNonce, shard: commit.parts[0]!.shard }));
  }

  async #handleRefusal(failure: wire.Failure, run: Run, home: Connection): Promise<void> {
    if ([wire.Code.BOUND, wire.Code.NOT_FOUND, wire.Code.TOO_LARGE].includes(failure.code)) {
      // The function may have chosen the operation because of a stale read, and the refusal may
      // describe the state before a speculative write that the function has read.
      const wasSpeculative = run.reads.listSpeculativeItems().length > 0;
      await run.reads.validate(!wasSpeculative);
      if (wasSpeculative) return this.#commit(run);
      throw convertFailure(failure);
    }
    await this.requester.handleFailure(failure, home);
    throw conflictSignal;
  }

  async #resolveCommit(commit: wire.Commit, home: Connection, sentAtMs: number): Promise<void> {
    const attempt = formatAttempt(home.welcome.clusterId, commit);
    const isCommitted = await resolveAttempt(this.requester.router, attempt, this.requester.deadline).catch((error: unknown) => {
      throw new PendingError(attempt, error);
    });
    if (!isCommitted) {
      this.requester.outage.recordPendingTime(sentAtMs);
      await this.requester.backOffAfterFailover();
      throw conflictSignal;
    }
    for (const write of commit.parts.flatMap((part) => part.writes)) home.cache.drop(write.key);
  }

  /** Returns once the read set is stale. Invalidations are best effort and cover only bodies, so it also polls. */
  async #waitForChange(reads: ReadSet): Promise<void> {
    this.#releaseReservations(reads.home);
    const hashes = new Set([...reads.items.keys()].map(hashKey));
    let isInvalidated = false;
    let wake = () => {};
    const listener = (hash: bigint) => {
      if (!hashes.has(hash)) return;
      isInvalidated = true;
      wake();
    };
    reads.home.cache.listeners.add(listener);
    try {
      for (let pollCount = 0; ; pollCount++) {
        isInvalidated = false;
        await reads.validate(false);
        if (!isInvalidated) await this.requester.deadline.sleep(drawDelayMs(waitBackoff, pollCount), (resolve) => (wake = resolve));
      }
    } catch (error) {
      if (error !== conflictSignal) throw error;
    } finally {
      reads.home.cache.listeners.delete(listener);
    }
    this.priority = 0n;
    this.requester = new Requester(this.requester.router, this.requester.deadline, this.requester.budget);
  }

  #releaseReservations(home: Connection): void {
    for (const keys = [...this.reservedKeys]; keys.length > 0; ) {
      const release = create(wire.ReleaseSchema, { transaction: this.id, keys: keys.splice(0, limits.keysPerRead) });
      home.post((batch) => batch.releases.push(release));
    }
    this.reservedKeys.clear();
  }
}
