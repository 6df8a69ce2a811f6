import { create } from "@bufbuild/protobuf";
import { Batch, Member } from "./batch.js";
import { CheckedCounters } from "./batch_bounds.js";
import { recordConflict } from "./conflicts.js";
import type { Connection } from "./connection.js";
import { containsKey, type Page, selectPage } from "./consistent.js";
import { drawDelayMs } from "./deadline.js";
import { conflictSignal, connectionLostSignal, convertFailure } from "./errors.js";
import { IndexingBuilder } from "./indexing.js";
import { findShard, limits } from "./keyspace.js";
import type { TransactionState } from "./reads.js";
import type { Run } from "./run.js";
import * as wire from "./wire.js";
import { changesBody, listGroupChanges, replacesBody } from "./writes.js";

const fullQueueBackoff = { firstMs: 1000, limitMs: 1000 };
// A transaction without a contended key requests a lock after this many conflicts, or after one if it is this wide.
const conflictsBeforeLock = 2;
const wideLockedReads = 32;
const immediateGrantCount = 2;
// A transaction that has left this many batches runs alone, instead of once for each transaction ahead of it.
const maxLeaveCount = 2;
// After maxLockRedirects of one request, the client follows none for lockRedirectPauseMs.
const maxLockRedirects = 4;
const lockRedirectPauseMs = 10_000;
// For this long after a refusal because of an outage, lock requests describe the indexed writes of small runs.
const descriptionPeriodMs = 5000;
const maxDescribedBytes = 8 << 10;

/** A granted advisory lock. All members of a batch share it. */
export class AdvisoryLock {
  readonly id: bigint;
  /** The copies that have changed since the members' last runs. */
  readonly items: ReadonlyMap<string, wire.Item>;
  expiresAtMs = 0;

  constructor(
    readonly grant: wire.LockGrant,
    items: wire.Item[],
    readonly pages: wire.ScannedPage[],
    readonly connection: Connection,
    readonly isDirect: boolean,
  ) {
    this.id = grant.lock;
    this.items = new Map(items.map((item) => [item.key, item]));
    this.renew(1);
  }

  /** Accompanies a read. The server renews the lock, and for longer while it works on the read. */
  renew(leaseCount = 4): void {
    this.expiresAtMs = performance.now() + (leaseCount * this.grant.leaseUs) / 1000;
  }

  /** Answers a scan from the pages of the grant, unless start is outside them. */
  scanPage(shard: number, start: string, end: string, limit: number): Page | undefined {
    const page = this.pages.find((page) => page.shard === shard && containsKey(page.range!, start));
    return page && selectPage(page.range!, page.items, start, end, limit);
  }

  release(): void {
    releaseGrant(this.connection, this.grant);
  }
}

function releaseGrant(connection: Connection, grant: wire.LockGrant): void {
  const release = create(wire.ReleaseSchema, { transaction: grant.lock, shards: grant.shards });
  connection.post((batch) => batch.releases.push(release));
}

/**
 * Withdraws the request of an abandoned call, and ends the lock that it may get all the same, which would block its objects
 * for a whole lease. Only the response that lists the members can start a batch, so no other member uses that lock.
 */
async function releaseAbandonedGrant(connection: Connection, member: bigint, call: Promise<wire.Response>): Promise<void> {
  connection.post((batch) => batch.releases.push(create(wire.ReleaseSchema, { transaction: member })));
  const response = await call.catch(() => undefined); // the server ends the locks of a lost connection
  if (response?.grant?.members.length) releaseGrant(connection, response.grant);
}

/** What the transactions of one client share to request advisory locks. */
export class LockTable {
  readonly waitingMembers = new Map<bigint, Member>();
  readonly checkedCounters = new CheckedCounters();
  /** Smoothed, to the servers that grant locks. */
  roundTripMs: number | undefined;
  #sampledAtMs = 0;
  redirectsResumeAtMs = 0;
  /** While an index partition is down, the server refuses a lock unless the request shows that it does not need that partition. */
  describesWritesUntilMs = 0;

  /** Follows a longer sample quickly and a shorter one slowly, so that few leases expire if delays vary. One pause changes it little. */
  recordRoundTrip(sampleMs: number): void {
    this.roundTripMs ??= sampleMs;
    const limitedMs = Math.min(sampleMs, 4 * this.roundTripMs + 5);
    this.roundTripMs += (limitedMs - this.roundTripMs) / (limitedMs > this.roundTripMs ? 2 : 16);
    this.#sampledAtMs = performance.now();
  }

  /** Follows a refused lock request. Only a grant gives a sample, and a long estimate gets fewer grants. */
  expireRoundTrip(): void {
    if (performance.now() - this.#sampledAtMs > 1000) this.roundTripMs = undefined;
  }
}

/** Requests the advisory locks of one transaction. The server decides what each covers, and who shares it. */
export class Locker {
  grantCount = 0;
  runsAlone = false;
  /** See Commit.keeps_advisory_lock. */
  wasRefused = false;
  /** The last run that has ended by itself. */
  lastRun: Run | undefined;
  readonly #contendedKeys = new Set<string>();
  #wasDenied = false;
  #leaveCount = 0;

  constructor(
    readonly state: TransactionState,
    readonly table: LockTable,
  ) {
    state.requester.skipsBackoff = () => this.replacesBackoff();
  }

  /** Follows a run that could not follow the earlier members of its batch. */
  recordLeave(): void {
    this.grantCount = 1; // it needs no longer lease
    this.runsAlone ||= ++this.#leaveCount >= maxLeaveCount;
  }

  /** Follows a refusal of a commit that is final if its reads are current. The transaction would probably fail a whole batch. */
  recordRefusal(): void {
    this.wasRefused = this.runsAlone = true;
  }

  #listWrittenKeys(): string[] {
    return [...(this.lastRun?.writes.changes ?? [])].filter(([, change]) => changesBody(change)).map(([key]) => key);
  }

  /** Returns the keys that lastRun writes, and that are hot or have caused a refusal. */
  listContendedKeys(): string[] {
    const { refusals } = this.state.requester;
    const isContended = (key: string) => this.#contendedKeys.has(key) || refusals.get(key) || this.lastRun!.reads.items.get(key)?.hot;
    return this.#listWrittenKeys().filter(isContended);
  }

  /** Returns the starts of the scans of lastRun on the shards that it writes. The server treats one as a contended key. */
  #listWrittenScans(): string[] {
    const { scans, sessionServer } = this.lastRun!.reads;
    const isWritten = (shard: number) => this.#listWrittenKeys().some((key) => findShard(key, sessionServer.welcome.shardCount) === shard);
    return scans.filter((scan) => isWritten(scan.shard)).map((scan) => scan.start);
  }

  shouldLockAfterConflict(): boolean {
    const { isReadOnly, requester } = this.state;
    if (isReadOnly || !this.lastRun) return false;
    if (requester.conflictCount > 0 && this.#listWrittenScans().length > 0) return true;
    const isStarving = requester.conflictCount >= (this.lastRun.reads.items.size < wideLockedReads ? conflictsBeforeLock : 1);
    return isStarving || this.grantCount > 0 || this.listContendedKeys().length > 0;
  }

  /** Reports whether the queue of a lock is expected to order the rerun, so that it needs no backoff. */
  replacesBackoff(): boolean {
    return this.shouldLockAfterConflict() && !this.#wasDenied && this.grantCount <= immediateGrantCount;
  }

  #buildRequest(member: Member, { reads, writes, runMs }: Run): wire.LockRequest {
    const { requester, priority } = this.state;
    const contendedKeys = this.listContendedKeys().slice(0, limits.contendedKeys);
    for (const key of contendedKeys) this.#contendedKeys.add(key);
    reads.markStale(requester.refusals.keys());
    requester.refusals = new Map();
    const parts = reads.buildParts();
    const { indexedPrefixes } = requester.router;
    const describesWrites = performance.now() < this.table.describesWritesUntilMs && writes.byteCount <= maxDescribedBytes;
    const indexing = indexedPrefixes && describesWrites ? new IndexingBuilder(indexedPrefixes) : undefined;
    for (const [key, change] of writes.changes) {
      const part = parts.getPart(key);
      // Adds do not conflict with each other, so they ask for an exclusive lock only after two grants have not helped.
      const isExclusive = changesBody(change) || change.group !== undefined || (change.adds && this.grantCount > 1);
      if (!isExclusive) continue;
      const write = create(wire.WriteSchema, { key });
      part.writes.push(write);
      if (indexing && reads.items.has(key) && replacesBody(change)) {
        write.content = change.content ?? write.content;
        write.delete = change.isDelete === true;
        indexing.describeWrite(write, reads.items.get(key));
      }
    }
    // The lock covers the counters that its batch will read, as after several conflicts. Other adds would make those stale.
    const checkedAdds = this.table.checkedCounters.listAdds(this.lastRun!);
    for (const { key, counter } of checkedAdds) {
      if (!reads.hasItem({ key, counter })) parts.getPart(key).reads.push(create(wire.ReadSchema, { key, counter }));
    }
    const toMicroseconds = (milliseconds: number) => Math.round(Math.min(Math.max(milliseconds, 0), 3_600_000) * 1000);
    return create(wire.LockRequestSchema, {
      member: member.id,
      parts: parts.build(),
      contendedKeys,
      scans: reads.scans,
      groups: listGroupChanges(writes.changes).map((change) => change.group),
      followedRefs: reads.listFollowedRefs(),
      priority,
      timeoutMs: requester.deadline.getTimeoutMs(),
      maxQueueDelayMs: requester.getStatedQueueDelayMs(),
      runUs: toMicroseconds(runMs),
      roundTripUs: toMicroseconds(this.table.roundTripMs ?? requester.lastCallMs),
      conflictCount: Math.max(requester.conflictCount, checkedAdds.length > 0 ? conflictsBeforeLock : 0),
      grantCount: this.grantCount,
      runsAlone: this.runsAlone,
    });
  }

  /**
   * Asks for a lock on the objects of lastRun, waits for the transaction's turn, and sets requester.lock. It returns
   * false if lastRun may be committed as it is: its reads are still current, or no lock is available.
   */
  async requestLock(): Promise<boolean> {
    const member = new Member(this);
    const request = this.#buildRequest(member, this.lastRun!);
    if (request.parts.length === 0) return false;
    this.table.waitingMembers.set(member.id, member);
    try {
      return await this.state.requester.waitWithoutSlot(this.#waitForGrant(member, request));
    } finally {
      this.table.waitingMembers.delete(member.id);
      if (this.state.member !== member) member.leave();
    }
  }

  /** Sends request, and follows its redirects. */
  async #sendRequest(request: wire.LockRequest, sessionServer: Connection) {
    const { router, deadline } = this.state.requester;
    for (let redirectCount = 0; ; redirectCount++) {
      const keys = request.queueKey ? [request.queueKey] : [...this.#listWrittenKeys(), ...this.#listWrittenScans()];
      const direct = this.state.requester.detour ?? router.directRoutes.findConnection(keys, sessionServer);
      const sentAtMs = performance.now();
      // The client probably cannot reach the leader.
      if (redirectCount === maxLockRedirects) this.table.redirectsResumeAtMs = sentAtMs + lockRedirectPauseMs;
      const value = { ...request, followsRedirect: sentAtMs >= this.table.redirectsResumeAtMs, timeoutMs: deadline.getTimeoutMs() };
      const call = (direct ?? sessionServer).call(create(wire.RequestSchema, { operation: { case: "lock", value } }));
      const response = await deadline.race(call).catch((error: unknown) => {
        if (error === connectionLostSignal) return;
        void releaseAbandonedGrant(direct ?? sessionServer, request.member, call);
        throw error;
      });
      if (response?.grant?.lock !== 0n) return { response, direct, sentAtMs };
      router.recordLeader(response.grant, sessionServer);
      request.queueKey = response.grant.key;
    }
  }

  async #waitForGrant(member: Member, request: wire.LockRequest): Promise<boolean> {
    const { requester } = this.state;
    const sessionServer = await requester.getSessionServer();
    const { response, direct, sentAtMs } = await this.#sendRequest(request, sessionServer);
    this.#wasDenied = !response?.grant;
    if (response?.failure?.code === wire.Code.LOCKED) this.table.describesWritesUntilMs = performance.now() + descriptionPeriodMs;
    if (!response?.grant) return this.#handleDenial(response?.failure);
    const { grant, items } = response;
    this.grantCount++;
    recordConflict(requester.conflicts, grant.key || (this.listContendedKeys()[0] ?? ""), "queued", performance.now() - sentAtMs);
    if (grant.members.length > 0) {
      this.table.recordRoundTrip(performance.now() - sentAtMs - grant.waitUs / 1000);
      requester.router.recordLeader(grant, sessionServer);
      const lock = new AdvisoryLock(grant, items, response.pages, direct ?? sessionServer, direct !== undefined);
      if (grant.members.length === 1) {
        requester.lock = lock;
        const hasChanges = items.length + grant.staleKeys.length > 0;
        if (!hasChanges) request.contendedKeys.forEach((key) => sessionServer.cache.drop(key)); // they are no longer hot
        return hasChanges || !this.lastRun!.reads.hasOnlyBodies();
      }
      new Batch(lock, grant.members.flatMap((id) => this.table.waitingMembers.get(id) ?? []), this.state, sessionServer).start();
    }
    await member.waitForTurn(grant.leaseUs / 1000);
    return true;
  }

  async #handleDenial(failure: wire.Failure | undefined): Promise<false> {
    if (failure?.code !== wire.Code.OVERLOADED) return false;
    if (!failure.isQueueFull) {
      this.table.expireRoundTrip();
      throw convertFailure(failure);
    }
    await this.state.requester.deadline.sleep(drawDelayMs(fullQueueBackoff, 0));
    throw conflictSignal;
  }

  /** Ends a lock that no commit or validation has ended. A member whose turn has not ended cancels its batch. */
  releaseLock(): void {
    const { state } = this;
    if (state.member) state.member.leave();
    else state.requester.lock?.release();
    state.member = state.requester.lock = undefined;
  }
}
