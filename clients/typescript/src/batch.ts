import { formatAttempt } from "./attempt.js";
import { findViolation } from "./batch_bounds.js";
import { commitRun, type Committable } from "./commit.js";
import type { Connection } from "./connection.js";
import { Deadline } from "./deadline.js";
import { BoundError, conflictSignal, leftBatchSignal, PendingError, QGraphError } from "./errors.js";
import type { AdvisoryLock, Locker } from "./lock.js";
import { MemberChanges } from "./member_changes.js";
import { ProvisionalVersion } from "./provisional_version.js";
import { drawRandom } from "./random.js";
import { ReadSet, type TransactionState } from "./reads.js";
import { Requester } from "./requester.js";
import type { Run } from "./run.js";
import type { Commit, Item, Response } from "./wire.js";
import { type Change, changesBody } from "./writes.js";
import { WriteSet } from "./writeset.js";

/** A commit time is a microsecond, followed by this many bits that break ties. */
const depthBits = 10n;

/** The members of a batch that a counter's bound has refused join another, unless they have had this many grants. */
const maxRefusedGrants = 2;

/** "refused" is the violation of a counter's bound, and "failed" any other failure but a conflict. */
type Outcome = "committed" | "cancelled" | "conflicted" | "refused" | "failed";

/** One transaction's request for an advisory lock, and then its part in a batch. */
export class Member {
  readonly id = drawRandom();
  batch: Batch | undefined;
  /** Set once the result of this run depends on the batch's outcome. */
  carriedRun: Run | undefined;
  hasWrites = false;
  hasLeft = false;
  wake = () => {};

  constructor(readonly locker: Locker) {}

  /**
   * Returns once the earlier members have run. The first member's response starts the batch, and is ignored if its
   * deadline has ended, so the others wait for that at most for leaseMs.
   */
  async waitForTurn(leaseMs: number): Promise<void> {
    const { state } = this.locker;
    const { deadline } = state.requester;
    if (!this.batch) await deadline.sleep(leaseMs, (wake) => (this.wake = wake));
    const { batch } = this;
    if (batch && !batch.outcome && batch.current !== this) await deadline.race(new Promise<void>((wake) => (this.wake = wake)));
    if (!batch || batch.outcome) throw conflictSignal;
    state.member = this;
    state.requester.lock = batch.lock;
  }

  /** Ends the turn without adding anything to the batch. */
  skipTurn(): void {
    this.#endTurn();
  }

  #endTurn(): void {
    const { state } = this.locker;
    state.member = state.requester.lock = undefined;
    this.batch!.passTurn();
  }

  /** Adds the reads of run to the batch and, if keepsWrites, its writes (M1). It returns once the batch has committed. */
  async finish(run: Run, keepsWrites: boolean): Promise<void> {
    const batch = this.batch!;
    const { requester } = this.locker.state;
    const checkedAdds = keepsWrites ? this.locker.table.checkedCounters.listAdds(run) : [];
    const violation = checkedAdds.length > 0 ? await findViolation(run, checkedAdds) : undefined;
    keepsWrites &&= !violation;
    if (batch.hasUsedReplaceableVersion(run, keepsWrites)) {
      // A writer would probably leave the next batch too, while the losers of a compare-and-set all finish in it.
      this.locker.runsAlone ||= keepsWrites;
      throw leftBatchSignal;
    }
    batch.addRun(this, run, keepsWrites);
    this.#endTurn();
    try {
      if (!batch.outcome) await requester.waitWithoutSlot(requester.deadline.race(new Promise<void>((wake) => (this.wake = wake))));
    } catch (error) {
      const attempt = this.leave();
      if (batch.outcome !== "committed") throw attempt ? new PendingError(attempt, error) : error;
    }
    if (batch.outcome === "committed" && violation) throw violation;
    if (batch.outcome === "committed") return;
    const attempt = this.leave();
    if (attempt) throw new PendingError(attempt, batch.pendingCause);
    if (batch.outcome === "refused") this.locker.runsAlone ||= this.locker.grantCount >= maxRefusedGrants;
    if (batch.outcome === "failed") this.locker.runsAlone = true; // after any other failure, members run alone (M3)
    if (batch.outcome === "conflicted") {
      requester.conflictCount++;
      requester.refusals = batch.reads.state.requester.refusals;
    }
    throw run.runError ?? conflictSignal;
  }

  /** Returns the attempt that may still commit the member's writes, if there is one (M2). */
  leave(): string | undefined {
    this.hasLeft = true;
    return this.batch?.removeMember(this);
  }
}

/** The transactions that share an advisory lock. They run one after the other, and commit as one attempt. */
export class Batch implements Committable {
  readonly reads: ReadSet;
  readonly writes = new WriteSet();
  readonly retainingShard: number;
  readonly overwritten = new Map<string, Change[]>();
  readonly memberChanges: MemberChanges;
  current: Member | undefined;
  outcome: Outcome | undefined;
  /** The reason why the outcome of the last attempt is unknown. */
  pendingCause: unknown;

  readonly #members: Member[];
  #nextIndex = 0;
  #hasPendingMember = false;
  #attemptInFlight: Commit | undefined;
  #expiryTimer: ReturnType<typeof setTimeout> | undefined;
  /** The versions that the members' writes have shown to later members. */
  readonly #versions = new Map<string, ProvisionalVersion>();
  #lastVersion = 0n;

  constructor(
    readonly lock: AdvisoryLock,
    members: Member[],
    oldest: TransactionState,
    sessionServer: Connection,
  ) {
    this.#members = members;
    this.retainingShard = lock.grant.shards[0]!;
    this.memberChanges = new MemberChanges(sessionServer.retainsChanges || lock.connection.retainsChanges);
    // No member's deadline may end the commit of the others.
    const { router, budget } = oldest.requester;
    const requester = new Requester(router, new Deadline(Infinity), budget, sessionServer.welcome.clusterId);
    requester.lock = lock;
    requester.skipsBackoff = () => oldest.locker.replacesBackoff();
    const { id, priority, stats, locker } = oldest;
    this.reads = new ReadSet({ id, priority, stats, locker, requester, isReadOnly: false }, sessionServer);
  }

  get clientTime(): bigint {
    return this.#lastVersion << depthBits;
  }

  get isBatch(): boolean {
    return this.#members.filter((member) => member.carriedRun).length > 1;
  }

  start(): void {
    for (const member of this.#members) member.batch = this;
    this.#scheduleExpiry();
    this.passTurn();
  }

  /** A member that is still running when the lock expires leaves the batch (M3). */
  #scheduleExpiry(): void {
    const checkExpiry = () => (performance.now() < this.lock.expiresAtMs ? this.#scheduleExpiry() : this.#finish("cancelled"));
    this.#expiryTimer = setTimeout(checkExpiry, Math.max(this.lock.expiresAtMs - performance.now(), 0));
  }

  passTurn(): void {
    if (this.outcome) return;
    for (const version of this.#versions.values()) version.isUsed = false;
    do this.current = this.#members[this.#nextIndex++];
    while (this.current?.hasLeft);
    if (this.current) this.current.wake();
    else if (this.#members.some((member) => member.carriedRun)) void this.#commit();
    else this.#finish("cancelled");
  }

  addRun(member: Member, run: Run, keepsWrites: boolean): void {
    if (this.outcome) return;
    if (!this.reads.merge(run.reads)) return this.#finish("conflicted");
    member.carriedRun = run;
    member.hasWrites = keepsWrites && run.writes.changes.size > 0;
    if (!keepsWrites) return;
    for (const [key, change] of run.writes.changes) {
      const earlier = this.writes.changes.get(key);
      if (earlier && changesBody(earlier) && !change.isInherited) this.overwritten.set(key, [...(this.overwritten.get(key) ?? []), earlier]);
    }
    if (member.hasWrites) this.memberChanges.addMember(run.writes.changes, this.writes, run.reads.state.annotation);
    run.writes.mergeIntoParent();
    for (const [key, change] of run.writes.changes) {
      if (!change.isInherited) this.#versions.delete(key);
      this.writes.changes.set(key, { ...change, isInherited: changesBody(change) });
    }
  }

  /**
   * Returns the version of an earlier member's write of key, which is above all that the key has had. The commit carries
   * it as the client's time (H3), so the committed version is higher still.
   */
  getVersion(key: string, stored: Item | undefined): ProvisionalVersion {
    if (!this.#versions.has(key)) {
      const lowerBounds = [stored?.version ?? 0n, this.reads.sessionServer.clientTime.highest >> depthBits];
      this.#lastVersion = lowerBounds.reduce((highest, next) => (next > highest ? next : highest), this.#lastVersion) + 1n;
      this.#versions.set(key, new ProvisionalVersion(this.#lastVersion));
    }
    return this.#versions.get(key)!;
  }

  /** Reports whether run has asked for the version of a body that it does not overwrite. */
  hasUsedReplaceableVersion(run: Run, keepsWrites: boolean): boolean {
    return [...this.#versions].some(([key, { isUsed }]) => isUsed && (!keepsWrites || run.writes.getChange(key)?.isInherited));
  }

  removeMember(member: Member): string | undefined {
    if (this.outcome === "committed") return undefined;
    if (!this.#attemptInFlight) {
      if (member.carriedRun || member === this.current) this.#finish("cancelled");
      return undefined;
    }
    if (this.#members.every((other) => other.hasLeft || !other.carriedRun)) this.#abandonRequests();
    if (!member.hasWrites) return undefined;
    this.#hasPendingMember = true;
    return formatAttempt(this.reads.sessionServer.welcome.clusterId, this.#attemptInFlight);
  }

  #abandonRequests(): void {
    this.reads.state.requester.deadline.end(new QGraphError("aborted", "no transaction waits for the batch"));
  }

  /** No attempt carries the writes of a member that has returned (M2), or whose code went on without being awaited. */
  beginAttempt(commit: Commit): void {
    if (this.outcome || this.#members.some((member) => member.carriedRun?.runError)) throw conflictSignal;
    this.memberChanges.describeMembers(commit);
    this.#attemptInFlight = commit;
  }

  endAttempt(): void {
    this.#attemptInFlight = undefined;
    if (this.#members.some((member) => member.hasLeft && member.carriedRun)) this.#finish("cancelled");
  }

  recordCommit({ parts }: Commit, response: Response | undefined): boolean {
    // A response has items instead of versions if the front end has changed the parts.
    const writes = response?.versions.flatMap((version, index) => parts[index]?.writes.map(({ key }) => ({ key, version })) ?? []) ?? [];
    for (const { key, version } of [...writes, ...(response?.items ?? [])]) {
      const provisional = this.#versions.get(key);
      if (provisional) provisional.version = version;
    }
    this.#finish("committed");
    return !this.#hasPendingMember;
  }

  async #commit(): Promise<void> {
    clearTimeout(this.#expiryTimer);
    // The versions that the commit replaces are unknown until the response arrives, and stay 0 if that is lost.
    for (const provisional of this.#versions.values()) provisional.version = 0n;
    try {
      await (this.writes.changes.size > 0 ? commitRun(this) : this.reads.validate(true));
      this.#finish("committed");
    } catch (error) {
      if (error instanceof PendingError) this.pendingCause = error.cause;
      if (error instanceof BoundError) {
        this.reads.state.locker.table.checkedCounters.recordRefusal(error);
        return this.#finish("refused");
      }
      const hasConflicted = this.reads.state.requester.conflictCount > 0;
      this.#finish(error !== conflictSignal ? "failed" : hasConflicted ? "conflicted" : "cancelled");
    }
  }

  #finish(outcome: Outcome): void {
    if (this.outcome) return;
    this.outcome = outcome;
    clearTimeout(this.#expiryTimer);
    if (outcome === "cancelled") this.#abandonRequests();
    this.reads.state.requester.lock?.release();
    for (const member of this.#members) member.wake();
  }
}
