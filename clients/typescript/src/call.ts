import { create } from "@bufbuild/protobuf";
import { chooseMaxQueueDelayMs } from "./queuedelay.js";
import { createAttemptId, fetchOutcome, formatAttempt } from "./attempt.js";
import type { Connection } from "./connection.js";
import { drawDelayMs } from "./deadline.js";
import { conflictSignal, FunctionError, hasCode, PendingError, QGraphError } from "./errors.js";
import { checkKey, checkName, findShard, limits } from "./keyspace.js";
import type { Requester } from "./requester.js";
import * as wire from "./wire.js";

const maxArgumentBytes = 1 << 20;
const maxNameBytes = 128;
const maxCallMs = 10_000;
/** A server's queue is full for seconds, and a call may run once before it is refused. */
const refusalBackoff = { firstMs: maxCallMs / 2, limitMs: 2 * maxCallMs };
/** After this many redirects, a call runs on the shard that it names, even if its key has moved again. */
const maxRedirects = 3;
/** A client whose handshake took this long prefers a commit on one more shard to a redirect. */
const slowHandshakeMs = 30;

/** What a function is called with. */
export type CallInput = Pick<wire.CallRequest, "name" | "key" | "argument" | "idempotencyKey" | "annotation">;

/** Calls a deployed function until it commits or fails for good. */
export class FunctionCaller {
  #shard: number | undefined;
  #redirectCount = 0;
  #priority: bigint | undefined;
  #hasForgottenHint = false;
  /** The end of the maximum queue delay, if that is longer than a server accepts. Otherwise it is 0. */
  #queueDeadlineMs = 0;
  #refusalCount = 0;

  constructor(
    readonly requester: Requester,
    readonly input: CallInput,
  ) {
    checkName("function name", input.name, maxNameBytes);
    checkKey(input.key);
    if (input.idempotencyKey !== undefined) checkName("idempotency key", input.idempotencyKey, limits.keyBytes);
    if (input.argument.length > maxArgumentBytes) {
      throw new QGraphError("too_large", `argument has ${input.argument.length} bytes; the limit is ${maxArgumentBytes}`);
    }
  }

  async execute(): Promise<wire.CallResult> {
    const { deadline, maxQueueDelayMs } = this.requester;
    const timeoutMs = deadline.getTimeoutMs();
    const queueDelayMs = timeoutMs === 0 ? (maxQueueDelayMs ?? 0) : chooseMaxQueueDelayMs(maxQueueDelayMs, timeoutMs);
    if (queueDelayMs > maxCallMs / 2) this.#queueDeadlineMs = performance.now() + queueDelayMs;
    let result: wire.CallResult | undefined;
    while (!result) result = await this.#attempt();
    if (result.error) throw new FunctionError(result.error.code, result.error.message, result.error.causeCode);
    this.requester.budget.deposit();
    return result;
  }

  /** Sends one attempt once (C1). It returns undefined if that has not committed and another should follow. */
  async #attempt(): Promise<wire.CallResult | undefined> {
    const { requester } = this;
    const sessionServer = await requester.getSessionServer();
    const call = this.#buildCall(sessionServer);
    const sentAtMs = performance.now();
    const request = create(wire.RequestSchema, { operation: { case: "call", value: call } });
    const response = await requester.send(requester.chooseConnection(sessionServer), request, sessionServer).catch(() => undefined);
    if (!response || response.failure?.code === wire.Code.IN_DOUBT) return this.#resolve(call, sessionServer, sentAtMs);
    requester.recordResponse(response, sentAtMs);
    const { attemptTime, attemptNonce, shard } = call;
    const acknowledgement = create(wire.AcknowledgeSchema, { attemptTime, attemptNonce, shard });
    if (response.failure) await this.#handleFailure(response.failure, sessionServer);
    else if (!response.call) throw new QGraphError("protocol", "the server answered a call without a result");
    else if (response.call.isCommitted) requester.chooseConnection(sessionServer).acknowledge(acknowledgement);
    return response.call;
  }

  #buildCall(sessionServer: Connection): wire.CallRequest {
    const location = sessionServer.cache.findLocation(this.input.key);
    this.#shard ??= location === 0 ? findShard(this.input.key, sessionServer.welcome.shardCount) : location - 1;
    this.#priority ??= sessionServer.getClusterTime();
    return create(wire.CallRequestSchema, {
      ...this.input,
      ...createAttemptId("call", sessionServer.getClusterTime() + BigInt(Math.ceil(this.requester.timestampOffsetMs * 1000))),
      priority: this.#priority,
      shard: this.#shard,
      timeoutMs: this.requester.deadline.getTimeoutMs(),
      maxQueueDelayMs: this.requester.getStatedQueueDelayMs(),
      ignoresLocation: this.#redirectCount >= maxRedirects || sessionServer.handshakeMs >= slowHandshakeMs,
    });
  }

  async #handleFailure(failure: wire.Failure, sessionServer: Connection): Promise<void> {
    const directory = findShard(this.input.key, sessionServer.welcome.shardCount);
    if (failure.redirects[0]) {
      this.#shard = failure.redirects[0].shard;
      this.#redirectCount++;
    } else if (failure.unavailableShard === this.#shard && this.#shard !== directory && !this.#hasForgottenHint) {
      this.#shard = directory; // the key may have left the unavailable shard
      this.#hasForgottenHint = true;
    } else {
      try {
        await this.requester.handleFailure(failure, sessionServer);
      } catch (error) {
        if (hasCode(error, "overloaded") && performance.now() < this.#queueDeadlineMs) await this.#waitInClient();
        else if (error !== conflictSignal) throw error;
      }
    }
  }

  /** Precedes the repetition of a refused call that may wait for longer than a server lets it. */
  async #waitInClient(): Promise<void> {
    const { requester } = this;
    await requester.deadline.sleep(Math.min(drawDelayMs(refusalBackoff, this.#refusalCount++), this.#queueDeadlineMs - performance.now()));
    requester.maxQueueDelayMs &&= Math.max(this.#queueDeadlineMs - performance.now(), 1);
  }

  async #resolve(call: wire.CallRequest, sessionServer: Connection, sentAtMs: number): Promise<wire.CallResult | undefined> {
    const { requester } = this;
    const { attemptTime, attemptNonce, shard: retainingShard } = call;
    const commit = create(wire.CommitSchema, { attemptTime, attemptNonce, retainingShard });
    const attempt = formatAttempt(sessionServer.welcome.clusterId, commit);
    // The floor may have passed the call while it was queued or running (S6).
    requester.timestampOffsetMs = Math.min(2 * Math.max(requester.timestampOffsetMs, performance.now() - sentAtMs), maxCallMs);
    const outcome = await fetchOutcome(requester.router, attempt, requester.deadline).catch((error: unknown) => {
      throw new PendingError(attempt, error);
    });
    if (outcome.committed) return outcome.call ?? create(wire.CallResultSchema);
    requester.outage.recordPendingTime(sentAtMs);
    await requester.backOffAfterFailover();
    return undefined;
  }
}
