import { create } from "@bufbuild/protobuf";
import { base64Decode, base64Encode, BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";
import { type Deadline, drawDelayMs } from "./deadline.js";
import { connectionLostSignal, convertFailure, hasCode, QGraphError } from "./errors.js";
import { quote } from "./keyspace.js";
import { newClusterChangedError, type Router } from "./router.js";
import { Code, type Commit, RequestSchema } from "./wire.js";

const resolveBackoff = { firstMs: 4, limitMs: 500 };
const attemptPattern = /^([0-9a-f]{1,16})-([0-9a-f]{16})\.([0-9a-f]{16})\.([\w-]+)$/;

/** Returns the text form of an attempt, which the Go client and the HTTP API accept too. */
export function formatAttempt(clusterId: bigint, commit: Commit): string {
  const participants = new BinaryWriter();
  for (const part of commit.parts) participants.uint32(part.shard);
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
  const { clusterId, resolve } = parseAttempt(attempt);
  for (let retryCount = 0; ; retryCount++) {
    const home = await router.getHome(deadline).catch((error: unknown) => {
      if (!hasCode(error, "unavailable")) throw error;
    });
    if (home && home.welcome.clusterId !== clusterId) throw newClusterChangedError(clusterId, home.welcome.clusterId);
    try {
      const response = home && (await deadline.race(home.call(create(RequestSchema, { resolve }))));
      if (response && !response.failure) return response.committed;
      const code = response?.failure?.code;
      if (code === Code.IN_DOUBT || code === Code.UNAVAILABLE) {
        if (retryCount > 0) router.changeHome(home!);
      } else if (response?.failure && code !== Code.RETRY && code !== Code.OVERLOADED) {
        throw convertFailure(response.failure);
      }
    } catch (error) {
      if (error !== connectionLostSignal) throw error;
    }
    await deadline.sleep(drawDelayMs(resolveBackoff, retryCount));
  }
}
