import type { MessageInitShape } from "@bufbuild/protobuf";
import { drawDelayMs } from "./deadline.js";
import { hasCode, QGraphError, UniqueViolationError } from "./errors.js";
import { checkText, limits } from "./keyspace.js";
import { Requester } from "./requester.js";
import { newClusterChangedError } from "./router.js";
import * as wire from "./wire.js";

/** An index on the objects whose keys start with `prefix`. Every writer maintains it, in the transaction that changes the object. */
export interface Index {
  /** 1 to 64 letters, digits and the characters . _ - */
  name: string;
  /** The default is all objects. */
  prefix?: string;
  /**
   * 1 to 4 values by which the objects are ordered. "a.b" is a member of the object's JSON value, and "a.b:time" one that
   * has a time with a zone, or a date. "a.b:utctime" also takes a time without a zone, as UTC. "label:ref" is the key of each
   * reference with that label, and "*:ref" that of each reference. A missing value is null. "a.b:nocase" ignores the case of
   * strings. "a[]" and "a[].b" give an object an entry for each element of the array a.
   */
  fields: readonly string[];
  /**
   * Restricts the index to the objects that meet all conditions, such as "status = open" or "truck:ref = null". Each is one
   * comparison with a JSON value or a single word, so a string with a space needs double quotes.
   */
  where?: readonly string[];
  /** Refuses a transaction that would give two objects the same values, unless one of those is null. */
  unique?: boolean;
  /** The number of parts, from 2 to 256, in which the index is spread over shards. The default is 16. */
  partitions?: number;
  /**
   * Instead of `partitions`: the first field. The entries with one value of it, such as one depot, are then on one shard, to which
   * automatic placement brings their objects. A query without that value asks every shard.
   */
  partitionBy?: string;
  /** Makes the servers delete each object of the index this long after the time in its first field, which has the form "a.b:time". */
  expireAfterSeconds?: number | undefined;
}

export interface IndexStatus extends Required<Omit<Index, "expireAfterSeconds" | "partitionBy">> {
  partitionBy?: string;
  expireAfterSeconds: number | undefined;
  /** Only a ready index can be read. */
  state: "building" | "ready" | "dropping" | "failed";
  /** The finished part of the build, from 0 to 1. */
  progress: number;
  /** The objects that the build has read. */
  objectCount: number;
  /** The cause of the state "failed". */
  error: string;
  /** Is present if the index deletes nothing despite `expireAfterSeconds`, as after a restore. */
  expiryPaused?: true;
  /** Is present if an operator must do something about the index, and says what. */
  warning?: string;
}

/** What an IndexStatus has beyond an Index. createIndex accepts one. */
const statusMembers = ["state", "progress", "objectCount", "error", "expiryPaused", "warning"];

/** The refusals of a creation or drop that also fence its other copies. */
const fencingCodes = ["not_found", "invalid", "too_large"];

export const pollBackoff = { firstMs: 10, limitMs: 250 };

type IndexRequest = MessageInitShape<typeof wire.IndexRequestSchema> & { $typeName?: never };

async function sendRequest(requester: Requester, value: IndexRequest): Promise<wire.IndexResponse> {
  return (await requester.call({ case: "indexes", value })).indexes!;
}

/** sendRequest for a creation or a drop. No copy of `change` takes effect after the server's answer to this call, or to a later one about its name. */
async function sendChange(requester: Requester, change: IndexRequest): Promise<wire.IndexResponse> {
  // A failover of the list must not count as a repetition of `change`.
  let response = await sendRequest(new Requester(requester.router, requester.deadline, requester.budget), {});
  for (;;) {
    if (change.create) await checkCreation(requester, change.create.name, response);
    const previous = response;
    response = await sendRequest(requester, { ...change, expectedChangeCount: previous.changeCount }).catch((error: unknown) => {
      throw markUnknownOutcome(error, requester.failoverCount > 0);
    });
    if (!response.isOutdated) return response;
    if (requester.failoverCount === 0) continue;
    checkSameCluster(previous, response);
    // An earlier copy may have applied, and another client may have undone it. A new request would apply it twice.
    const name = change.drop ?? change.create?.name;
    const [previousId, id] = [findIndexId(previous, name), findIndexId(response, name)];
    if (change.drop !== undefined && id !== previousId) return { ...response, id: previousId };
    if (change.create && id === 0n) {
      const cause = `a response was lost during other calls about index ${JSON.stringify(name)}, so it may have been created and dropped`;
      throw new QGraphError("unavailable", `unavailable: the outcome is unknown: ${cause}`);
    }
  }
}

/** Refuses a new index below cluster version 3, where a server may give its texts another meaning. */
async function checkCreation({ router, deadline }: Requester, name: string | undefined, listed: wire.IndexResponse): Promise<void> {
  const { welcome } = await router.getSessionServer(deadline);
  const exists = listed.indexes.some(({ definition, state, error }) => definition?.name === name && state !== wire.IndexState.DROPPING && !error);
  if (exists || Math.max(welcome.clusterVersion, listed.clusterVersion) >= 3) return;
  throw new QGraphError("invalid", `index ${JSON.stringify(name)} needs cluster version 3; finish the upgrade of every server first`);
}

/** Throws if the client has moved between two responses, because an ID of an index is valid in one cluster. */
export function checkSameCluster({ clusterId: expected }: { clusterId: bigint }, { clusterId: actual }: { clusterId: bigint }, subject = "index"): void {
  if (expected !== 0n && actual !== 0n && actual !== expected) throw markUnknownOutcome(newClusterChangedError(expected, actual), true, subject);
}

/** Returns `error` itself if it shows that no copy of a creation or drop can take effect. */
export function markUnknownOutcome(error: unknown, isRepeated: boolean, subject = "index"): unknown {
  const finalCodes = isRepeated ? fencingCodes : [...fencingCodes, "permission_denied", "overloaded"];
  if (!(error instanceof QGraphError) || finalCodes.includes(error.code)) return error;
  const outcome = `the outcome is unknown: the request may take effect until another call to change that ${subject} succeeds`;
  return new QGraphError(error.code, `${error.message.replace(/^qgraph: /, "")}; ${outcome}`, { cause: error });
}

/** Returns 0 unless the response lists an index with `name` that is not being dropped. */
function findIndexId({ indexes }: wire.IndexResponse, name: string | undefined): bigint {
  return indexes.find(({ definition, state }) => definition?.name === name && state !== wire.IndexState.DROPPING)?.id ?? 0n;
}

/** Returns the first status of the index of response that is not in `state`, or undefined once the index is gone. */
async function pollIndex(requester: Requester, response: wire.IndexResponse, state: wire.IndexState): Promise<wire.IndexStatus | undefined> {
  for (let listed = response, pollCount = 0; ; pollCount++) {
    checkSameCluster(response, listed);
    const status = listed.indexes.find(({ id }) => id === response.id);
    if (status?.state !== state) return status;
    await requester.deadline.sleep(drawDelayMs(pollBackoff, pollCount >> 2));
    try {
      // A requester that has used up its outage limit sends nothing more.
      listed = await sendRequest(new Requester(requester.router, requester.deadline, requester.budget), {});
    } catch (error) {
      if (!hasCode(error, "unavailable", "overloaded")) throw error;
    }
  }
}

function checkTexts(name: string, texts: readonly string[]): string[] {
  if (!Array.isArray(texts)) throw new QGraphError("invalid", `${name} of the index is not an array`);
  for (const text of texts) checkText(`an element of ${name}`, text, limits.keyBytes);
  return [...texts];
}

function checkCount(name: string, count: number | undefined): number | undefined {
  if (count === undefined || count >>> 0 === count) return count;
  throw new QGraphError("invalid", `${name} is ${count}, expected an unsigned 32-bit integer`);
}

export async function createIndex(requester: Requester, index: Index): Promise<void> {
  const { name, prefix = "", fields, where = [], unique, partitions, partitionBy = "", expireAfterSeconds, ...others } = index;
  const unknownName = Object.keys(others).find((member) => !statusMembers.includes(member));
  if (unknownName !== undefined) throw new QGraphError("invalid", `the index has the unknown option ${unknownName}`);
  checkText("index name", name, limits.keyBytes);
  checkText("prefix", prefix, limits.keyBytes);
  checkText("partitionBy", partitionBy, limits.keyBytes);
  const texts = { partitionBy, fields: checkTexts("fields", fields), conditions: checkTexts("where", where) };
  const counts = { partitionCount: checkCount("partitions", partitions), expireAfterSeconds: checkCount("expireAfterSeconds", expireAfterSeconds) };
  const response = await sendChange(requester, { create: { name, prefix, ...texts, ...counts, isUnique: Boolean(unique) } });
  const status = await pollIndex(requester, response, wire.IndexState.BUILDING);
  if (status?.violation) throw new UniqueViolationError(status.violation, status.error);
  if (status?.hasUnfitValue) throw new QGraphError("invalid", `invalid: ${status.error}`);
  if (status?.error) throw new QGraphError("too_large", `too large: ${status.error}`);
  if (status?.state !== wire.IndexState.READY) throw new QGraphError("not_found", `index "${name}" was dropped while it was being built`);
}

export async function listIndexes(requester: Requester): Promise<IndexStatus[]> {
  return (await sendRequest(requester, {})).indexes.map(({ definition, state, progress, objectCount, error, isExpiryPaused, warning }) => {
    const { name, prefix, fields, conditions: where, isUnique: unique, partitionCount: partitions, partitionBy, expireAfterSeconds } = definition!;
    const stateName = wire.IndexState[state].toLowerCase() as IndexStatus["state"];
    const optional = { ...(partitionBy !== "" && { partitionBy }), ...(isExpiryPaused && { expiryPaused: true as const }), ...(warning !== "" && { warning }) };
    return { name, prefix, fields, where, unique, partitions, expireAfterSeconds, state: stateName, progress, objectCount: Number(objectCount), error, ...optional };
  });
}

export async function dropIndex(requester: Requester, name: string): Promise<void> {
  checkText("index name", name, limits.keyBytes);
  try {
    await pollIndex(requester, await sendChange(requester, { drop: name }), wire.IndexState.DROPPING);
  } catch (error) {
    // An earlier copy of the request may have dropped the index.
    if (!hasCode(error, "not_found") || requester.failoverCount === 0) throw error;
  }
}
