import type { MessageInitShape } from "@bufbuild/protobuf";
import { type CallOptions, drawDelayMs } from "./deadline.js";
import { hasCode, QGraphError } from "./errors.js";
import { checkSameCluster, markUnknownOutcome, pollBackoff } from "./indexes.js";
import { checkText, limits } from "./keyspace.js";
import { Requester } from "./requester.js";
import * as wire from "./wire.js";

export interface SchemaOptions extends CallOptions {
  /** The `version` of a list. The change fails with "outdated_version" if another request about its prefix has followed that. */
  expectedVersion?: string;
}

/** One reason why a stored value does not fit its schema. `path` is a JSON Pointer, which is empty for the whole value. */
export interface SchemaViolation {
  key: string;
  path: string;
  message: string;
}

/** A schema, and the result so far of the check of the existing objects. */
export interface SchemaStatus {
  prefix: string;
  /** The text of the JSON Schema. */
  document: string;
  /** It is enforced in every state but "pending". */
  state: "pending" | "checking" | "valid" | "invalid";
  /** That of the check, from 0 to 1. */
  progress: number;
  objectCount: number;
  violationCount: number;
  /** Those of up to 100 objects. */
  violations: SchemaViolation[];
}

export interface SchemaList {
  schemas: SchemaStatus[];
  /** The `expectedVersion` of a change that depends on this list. */
  version: string;
}

type SchemaRequest = MessageInitShape<typeof wire.SchemaRequestSchema> & { $typeName?: never };

async function sendRequest(requester: Requester, schemas: SchemaRequest): Promise<wire.SchemaResponse> {
  const { indexes } = await requester.call({ case: "indexes", value: { schemas } });
  if (!indexes?.schemas) throw new QGraphError("invalid", "the server has no schemas; upgrade it");
  return { ...indexes.schemas, clusterId: indexes.clusterId };
}

/** Uses a requester of its own, so that its failovers do not count as repetitions of a change. */
function fetchSchemas({ router, deadline, budget }: Requester): Promise<wire.SchemaResponse> {
  return sendRequest(new Requester(router, deadline, budget), {});
}

/** Applies `change` at most once, and returns once every shard enforces it. */
async function changeSchema(requester: Requester, change: SchemaRequest, expectedVersion: string | undefined): Promise<void> {
  if (expectedVersion !== undefined && !/^\d{1,19}$/.test(expectedVersion)) {
    throw new QGraphError("invalid", `expectedVersion is ${JSON.stringify(expectedVersion)}, which no list of schemas has`);
  }
  let changeCount = expectedVersion === undefined ? (await fetchSchemas(requester)).changeCount : BigInt(expectedVersion);
  let listed: wire.SchemaResponse;
  for (;;) {
    listed = await sendRequest(requester, { ...change, expectedChangeCount: changeCount }).catch((error: unknown) => {
      throw markUnknownOutcome(error, requester.failoverCount > 0, "schema");
    });
    changeCount = listed.changeCount;
    const isRepeated = requester.failoverCount > 0;
    const isDropped = change.drop !== undefined && !listed.schemas.some(({ schema }) => schema?.prefix === change.drop);
    if (!listed.isOutdated || (isRepeated && isDropped)) break;
    if (isRepeated) throw new QGraphError("unavailable", "unavailable: the outcome is unknown: a response was lost during other calls about that schema");
    if (expectedVersion !== undefined) throw new QGraphError("outdated_version", `another request about that prefix has followed version ${expectedVersion}; list the schemas again`);
  }
  const changed = listed;
  for (let pollCount = 0; listed.enforcedChangeCount < changeCount; pollCount++) {
    await requester.deadline.sleep(drawDelayMs(pollBackoff, pollCount >> 2));
    try {
      listed = await fetchSchemas(requester);
    } catch (error) {
      if (!hasCode(error, "unavailable", "overloaded")) throw error;
    }
    checkSameCluster(changed, listed, "schema");
  }
}

export async function setSchema(requester: Requester, prefix: string, schema: object | boolean | string, expectedVersion?: string): Promise<void> {
  checkText("prefix", prefix, limits.keyBytes);
  const document = typeof schema === "string" ? schema : JSON.stringify(schema);
  checkText("schema", document, limits.objectBytes);
  return changeSchema(requester, { set: { prefix, document } }, expectedVersion);
}

export async function dropSchema(requester: Requester, prefix: string, expectedVersion?: string): Promise<void> {
  checkText("prefix", prefix, limits.keyBytes);
  return changeSchema(requester, { drop: prefix }, expectedVersion);
}

export async function listSchemas(requester: Requester): Promise<SchemaList> {
  const listed = await sendRequest(requester, {});
  const schemas = listed.schemas.map(({ schema, state, progress, findings }) => ({
    prefix: schema!.prefix,
    document: schema!.document,
    state: wire.SchemaState[state].toLowerCase() as SchemaStatus["state"],
    progress,
    objectCount: Number(findings?.objectCount ?? 0),
    violationCount: Number(findings?.violationCount ?? 0),
    violations: (findings?.violations ?? []).map(({ key, path, message }) => ({ key, path, message })),
  }));
  return { schemas, version: String(listed.changeCount) };
}
