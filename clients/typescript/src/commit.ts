import { create } from "@bufbuild/protobuf";
import { createAttemptId, formatAttempt, resolveAttempt } from "./attempt.js";
import type { Connection } from "./connection.js";
import { conflictSignal, convertFailure, PendingError } from "./errors.js";
import { IndexingBuilder } from "./indexing.js";
import type { ReadSet } from "./reads.js";
import { isLargeCommit } from "./requester.js";
import * as wire from "./wire.js";
import { addToPart, type Change, listGroupChanges } from "./writes.js";
import type { WriteSet } from "./writeset.js";

const finalCodes = [wire.Code.BOUND, wire.Code.NOT_FOUND, wire.Code.TOO_LARGE, wire.Code.UNIQUE_VIOLATION, wire.Code.PERMISSION_DENIED, wire.Code.INVALID];

/** One run, or the runs of a batch. */
export interface Committable {
  readonly reads: ReadSet;
  readonly writes: WriteSet;
  /** The shard that all members touch (M3). */
  readonly retainingShard?: number;
  /** The commit time that the commit must follow (H3). */
  readonly clientTime?: bigint;
  /** Set if several transactions take part. */
  readonly isBatch?: boolean;
  /** The earlier members' changes of bodies that later members have changed again. */
  readonly overwritten?: ReadonlyMap<string, Change[]>;
  /** Called just before an attempt is sent. It throws to prevent that. */
  beginAttempt(commit: wire.Commit): void;
  /** Called when that attempt is known not to have committed. */
  endAttempt?(): void;
  /** Called when it has committed. It returns false if somebody may still ask for the outcome (M2). */
  recordCommit?(commit: wire.Commit, response: wire.Response | undefined): boolean;
}

function buildCommit({ reads, writes, retainingShard, isBatch, overwritten }: Committable, sessionServer: Connection): wire.Commit {
  const { requester, id, priority, annotation, locker } = reads.state;
  const builder = reads.buildParts();
  for (const [key, change] of writes.changes) addToPart(builder.getPart(key), key, change);
  const parts = builder.build();
  const { indexedPrefixes } = requester.router;
  if (indexedPrefixes?.prefixes.length) {
    const indexing = new IndexingBuilder(indexedPrefixes);
    for (const write of parts.flatMap((part) => part.writes)) indexing.describeWrite(write, reads.items.get(write.key), overwritten?.get(write.key));
  }
  // A large attempt is dated about a second per MiB ahead, to allow for its transfer.
  const byteCount = writes.byteCount + 64 * reads.items.size;
  const schedulerWaitMs = requester.isBackground || isLargeCommit(parts) ? (requester.slot?.admission.backgroundLatencyMs ?? 0) : 0;
  const leadMicroseconds = Math.round((requester.timestampOffsetMs + 2 * schedulerWaitMs) * 1000) + (byteCount > 65_536 ? byteCount : 0);
  const { attemptTime, attemptNonce, attemptSecret } = createAttemptId("commit", sessionServer.getClusterTime() + BigInt(leadMicroseconds));
  return create(wire.CommitSchema, {
    attemptTime,
    attemptNonce,
    attemptSecret,
    transaction: requester.lock?.id ?? id,
    priority,
    retryCount: Math.max(requester.failoverCount, Math.min(requester.wrongEntryCount, 1)),
    catalogVersion: indexedPrefixes?.catalogVersion,
    isBatch,
    keepsAdvisoryLock: requester.lock !== undefined && locker.wasRefused,
    annotation,
    parts,
    groupChanges: listGroupChanges(writes.changes),
    isDirect: requester.lock?.isDirect,
    retainingShard: parts.some((part) => part.shard === retainingShard) ? retainingShard : undefined,
  });
}

/** Makes one attempt and sends it once (S3). It throws conflictSignal only if the attempt did not commit. */
export async function commitRun(run: Committable): Promise<void> {
  const { requester } = run.reads.state;
  const sessionServer = await requester.getSessionServer();
  const commit = buildCommit(run, sessionServer);
  run.beginAttempt(commit);
  const connection = requester.chooseConnection(sessionServer);
  const { lock } = requester;
  requester.lock = undefined; // the Prepares or the front end end it
  const sentAtMs = performance.now();
  const request = create(wire.RequestSchema, { operation: { case: "commit", value: commit }, clientTime: run.clientTime });
  const response = await requester.send(connection, request, sessionServer).catch(() => undefined);
  if (response?.indexedPrefixes) requester.router.indexedPrefixes = response.indexedPrefixes;
  if (!response || response.failure?.code === wire.Code.IN_DOUBT) {
    await resolveCommit(run, commit, sessionServer, sentAtMs);
  } else if (response.failure) {
    run.endAttempt?.();
    const { code } = response.failure;
    if (commit.keepsAdvisoryLock && finalCodes.includes(code)) requester.lock = lock;
    else if (code !== wire.Code.STALE && code !== wire.Code.LOCKED) lock?.release(); // the request may not have reached the front end
    requester.recordResponse(response, sentAtMs);
    return handleRefusal(run, response.failure, connection);
  }
  if (run.recordCommit?.(commit, response) === false) return;
  const { attemptTime, attemptNonce, retainingShard = commit.parts[0]!.shard } = commit;
  sessionServer.acknowledge(create(wire.AcknowledgeSchema, { attemptTime, attemptNonce, shard: retainingShard }));
}

async function handleRefusal(run: Committable, failure: wire.Failure, connection: Connection): Promise<void> {
  if (run.reads.state.requester.mayRepeatAttempt(failure)) return commitRun(run);
  if (finalCodes.includes(failure.code)) {
    if (run.retainingShard !== undefined) throw convertFailure(failure); // each member of a batch finds its own result alone (M3)
    run.reads.state.locker.recordRefusal();
    // The function may have chosen the operation because of a stale read, and the refusal may
    // describe the state before a speculative write that the function has read.
    const wasSpeculative = run.reads.listSpeculativeItems().length > 0;
    await run.reads.validate(!wasSpeculative);
    if (wasSpeculative) return commitRun(run);
    throw convertFailure(failure);
  }
  await run.reads.state.requester.handleFailure(failure, connection);
  throw conflictSignal;
}

async function resolveCommit(run: Committable, commit: wire.Commit, sessionServer: Connection, sentAtMs: number): Promise<void> {
  const { requester } = run.reads.state;
  const attempt = formatAttempt(sessionServer.welcome.clusterId, commit);
  const isCommitted = await resolveAttempt(requester.router, attempt, requester.deadline).catch((error: unknown) => {
    throw new PendingError(attempt, error);
  });
  if (!isCommitted) {
    run.endAttempt?.();
    requester.outage.recordPendingTime(sentAtMs);
    await requester.backOffAfterFailover();
    throw conflictSignal;
  }
  for (const write of commit.parts.flatMap((part) => part.writes)) sessionServer.cache.drop(write.key);
}
