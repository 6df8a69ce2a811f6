import { create } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import type { Connection } from "./connection.js";
import { base64Decode, base64Encode, BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";
import { type Deadline, drawDelayMs } from "./deadline.js";
import { connectionLostSignal, convertFailure, hasCode, QGraphError } from "./errors.js";
import { quote } from "./keyspace.js";
import { drawRandom } from "./random.js";
import { newClusterChangedError, type Router } from "./router.js";
import { Code, type Commit, RequestSchema, type Response } from "./wire.js";

const resolveBackoff = { firstMs: 4, limitMs: 500 };
const attemptPattern = /^([0-9a-f]{1,16})-([0-9a-f]{16})\.([0-9a-f]{16})\.([\w-]+)$/;

/** The XOR of the four 16-bit words of a nonce that is derived from a secret. */
const nonceChecksums = { commit: 0x9e37, call: 0x79b9 };
const hashInput = new DataView(new ArrayBuffer(16));

/** Returns the fields that identify a new attempt. Only a request with its secret may use its ID (S16). */
export function createAttemptId(kind: keyof typeof nonceChecksums, attemptTime: bigint, attemptSecret = drawRandom()) {
  hashInput.setBigUint64(0, attemptTime);
  hashInput.setBigUint64(8, attemptSecret);
  const digest = new DataView(sha256(new Uint8Array(hashInput.buffer)).buffer);
  const highWord = nonceChecksums[kind] ^ digest.getUint16(0) ^ digest.getUint16(2) ^ digest.getUint16(4);
  return { attemptTime, attemptNonce: (BigInt(highWord) << 48n) | (digest.getBigUint64(0) >> 16n), attemptSecret };
}

/** Returns the text form of an attempt, which the Go client and the HTTP API accept too. */
export function formatAttempt(clusterId: bigint, commit: Commit): string {
  const participants = new BinaryWriter();
  const shards = commit.parts.map((part) => part.shard);
  const retainingShard = commit.retainingShard ?? shards[0]!;
  for (const shard of [retainingShard, ...shards.filter((other) => other !== retainingShard)]) participants.uint32(shard);
  const pad = (value: bigint) => value.toString(16).padStart(16, "0");
  return `${commit.attemptTime.toString(16)}-${pad(commit.attemptNonce)}.${pad(clusterId)}.${base64Encode(participants.finish(), "url")}`;
}

function parseAttempt(text: string) {
  try {
    const [, time, nonce, clusterId, encodedParticipants] = attemptPattern.exec(text)!;
    const participants: number[] = [];
    for (const reader = new BinaryReader(base64Decode(encodedParticipants!)); reader.pos < reader.len; ) participants.push(reader.uint32());
    return { clusterId: BigInt(`0x${clusterId}`), resolve: { attemptTime: BigInt(`0x${time}`), attemptNonce: BigInt(`0x${nonce}`), participants } };
  } catch {
    throw new QGraphError("invalid", `${quote(String(text))} is not the text form of an attempt`);
  }
}

/** Returns whether attempt committed, and waits until that is known. */
export async function resolveAttempt(router: Router, attempt: string, deadline: Deadline): Promise<boolean> {
  return (await fetchOutcome(router, attempt, deadline)).committed;
}

/** Is resolveAttempt, and returns the whole response. */
export async function fetchOutcome(router: Router, attempt: string, deadline: Deadline): Promise<Response> {
  const { clusterId, resolve } = parseAttempt(attempt);
  let detour: Connection | undefined;
  for (let retryCount = 0; ; retryCount++) {
    const sessionServer = await router.getSessionServer(deadline).catch((error: unknown) => {
      if (!hasCode(error, "unavailable")) throw error;
    });
    if (sessionServer && sessionServer.welcome.clusterId !== clusterId) throw newClusterChangedError(clusterId, sessionServer.welcome.clusterId);
    try {
      const operation = { case: "resolve", value: resolve } as const;
      const connection = detour?.isClosed === false ? detour : sessionServer;
      const sentAtMs = performance.now();
      const response = connection && (await deadline.race(connection.call(create(RequestSchema, { operation }))));
      if (response && !response.failure) return response;
      const code = response?.failure?.code;
      if (code === Code.IN_DOUBT || code === Code.UNAVAILABLE) {
        detour = await router.findDetour(response!.failure!, sentAtMs, deadline);
        if (sessionServer && !detour && retryCount > 0) router.changeSessionServer(sessionServer);
      } else if (response?.failure && code !== Code.RETRY && code !== Code.OVERLOADED) {
        throw convertFailure(response.failure);
      }
    } catch (error) {
      if (error !== connectionLostSignal) throw error;
    }
    await deadline.sleep(drawDelayMs(resolveBackoff, retryCount));
  }
}
