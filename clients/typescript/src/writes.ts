import { create } from "@bufbuild/protobuf";
import { BoundError, QGraphError } from "./errors.js";
import { checkKey, checkName, checkText, hashGroup, isMovable, limits, quote } from "./keyspace.js";
import { decodeObject, encodeContent, GraphObject, type Ref } from "./object.js";
import { applyEdits, editContent } from "./ref_edits.js";
import * as wire from "./wire.js";

/** Limits the value that an add may leave in a counter. */
export interface Bounds {
  min?: number | bigint;
  max?: number | bigint;
}

interface Add {
  readonly delta: bigint;
  readonly min: bigint;
  readonly max: bigint;
}

/** A persistent list, newest first, so that the changes of nested scopes can share it. */
interface RefEdit {
  readonly ref: Ref;
  readonly remove: boolean;
  readonly previous: RefEdit | undefined;
}

/** What a run does to one key. It is immutable. */
export interface Change {
  readonly content?: Uint8Array;
  readonly isDelete?: boolean;
  /** Is a new object for each deletion, so that a member of a batch can tell its own from an earlier member's. */
  readonly clearsCounters?: object;
  readonly lastEdit?: RefEdit;
  readonly adds?: ReadonlyMap<string, Add>;
  /** An earlier member of the batch was the last to change the body. */
  readonly isInherited?: boolean;
  readonly group?: string;
}

/** Copying a message is several times faster than create. */
const emptyWrite = create(wire.WriteSchema);
const minInt64 = -(2n ** 63n);
const maxInt64 = 2n ** 63n - 1n;

export function replacesBody(change: Change | undefined): boolean {
  return change?.content !== undefined || change?.isDelete === true;
}

export function changesBody(change: Change): boolean {
  return replacesBody(change) || change.lastEdit !== undefined;
}

/** Reports whether next could keep a leader from refusing an add, a reference edit or a group of earlier members (M1). */
export function hidesOperation(earlier: Change, next: Change, isStored: boolean): boolean {
  const hasGroup = earlier.group !== undefined;
  if (hasGroup && next.group !== earlier.group) return true;
  if (next.isDelete) return Boolean(earlier.adds || earlier.lastEdit);
  if (next.content) return Boolean(((earlier.adds || hasGroup) && !earlier.content && !isStored) || earlier.lastEdit);
  // An added reference may have made the object too large.
  return next.lastEdit !== earlier.lastEdit && next.lastEdit!.remove && listEdits(earlier).some((edit) => !edit.remove);
}

/** Reports whether a member's own deltas to counter exceed int64, which the opposite deltas of earlier members can hide. */
export function overflowsMemberDelta(earlier: Change | undefined, next: Change, counter: string): boolean {
  const delta = next.adds!.get(counter)!.delta - (earlier?.adds?.get(counter)?.delta ?? 0n);
  return delta !== BigInt.asIntN(64, delta);
}

function listEdits(change: Change): RefEdit[] {
  const edits: RefEdit[] = [];
  for (let edit = change.lastEdit; edit; edit = edit.previous) edits.push(edit);
  return edits.reverse();
}

/** Returns the object that results from change. `readBody` is called only if the old body matters. */
export function applyChange(key: string, change: Change | undefined, readBody: () => GraphObject): GraphObject {
  if (change?.content) return decodeObject(key, change.content);
  if (change?.isDelete) return new GraphObject(key, false);
  const body = readBody();
  return change?.lastEdit && body.exists ? new GraphObject(key, true, body.value, applyEdits(body.refs, listEdits(change))) : body;
}

function checkRef(ref: Ref): void {
  checkKey(ref.key);
  checkText("reference label", ref.label, limits.keyBytes);
}

function checkNotDeleted(key: string, change: Change): void {
  if (change.isDelete) throw new QGraphError("not_found", `the transaction has deleted key ${quote(key)}`);
}

export function withContent(key: string, change: Change, value: Uint8Array | string, refs: readonly Ref[]): Change {
  if (typeof value !== "string" && !(value instanceof Uint8Array)) throw new QGraphError("invalid", `value of ${quote(key)} is neither a string nor a Uint8Array`);
  refs.forEach(checkRef);
  return withEncodedContent(key, change, encodeContent(value, refs));
}

function withEncodedContent(key: string, change: Change, content: Uint8Array): Change {
  if (content.length > limits.objectBytes) {
    throw new QGraphError("too_large", `object ${quote(key)} has ${content.length} bytes; the limit is ${limits.objectBytes} (1 MiB)`);
  }
  return { content, clearsCounters: change.clearsCounters, adds: change.adds, group: change.group };
}

export function withRefEdit(key: string, change: Change, { label, key: target }: Ref, remove: boolean): Change {
  const ref = { label, key: target };
  checkRef(ref);
  checkNotDeleted(key, change);
  if (!change.content) return { ...change, isInherited: false, lastEdit: { ref, remove, previous: change.lastEdit } };
  return withEncodedContent(key, change, editContent(key, change.content, { ref, remove }));
}

function convertInteger(name: string, value: number | bigint): bigint {
  if (typeof value === "bigint" ? value === BigInt.asIntN(64, value) : Number.isSafeInteger(value)) return BigInt(value);
  throw new QGraphError("invalid", `${name} is ${value}, expected a safe integer or a 64-bit bigint`);
}

/** Merges an add with the earlier one on its counter: the result succeeds exactly if both would, in order. */
export function withAdd(key: string, change: Change, counter: string, amount: number | bigint, bounds: Bounds): Change {
  checkName("counter name", counter, limits.counterNameBytes);
  checkNotDeleted(key, change);
  const unknownName = Object.keys(bounds).find((name) => name !== "min" && name !== "max");
  if (unknownName !== undefined) throw new QGraphError("invalid", `the bounds have the unknown option ${unknownName}`);
  if (typeof bounds !== "object") throw new QGraphError("invalid", `the bounds are ${String(bounds)}, expected an object with min or max`);
  let delta = convertInteger("delta", amount);
  let min = convertInteger("min", bounds.min ?? minInt64);
  let max = convertInteger("max", bounds.max ?? maxInt64);
  const earlier = change.adds?.get(counter);
  if (earlier) {
    if (earlier.min + delta > min) min = earlier.min + delta;
    if (earlier.max + delta < max) max = earlier.max + delta;
    delta += earlier.delta;
  } else if (change.adds?.size === limits.countersPerKey) {
    throw new QGraphError("too_large", `object ${quote(key)} has more than ${limits.countersPerKey} counters`);
  }
  if (min > max || delta !== BigInt.asIntN(64, delta)) {
    throw new BoundError(key, counter, `adding ${amount} to counter ${quote(counter)} of ${quote(key)} overflows, or no value satisfies the bounds`);
  }
  return { ...change, adds: new Map(change.adds).set(counter, { delta, min, max }) };
}

export function withGroup(key: string, change: Change, group: string): Change {
  if (!isMovable(key)) throw new QGraphError("invalid", `key ${quote(key)} has a {tag}, so it cannot have a group`);
  checkText("group", group, limits.keyBytes);
  checkNotDeleted(key, change);
  return { ...change, group };
}

export function listGroupChanges(changes: ReadonlyMap<string, Change>): wire.GroupChange[] {
  const groupChanges: wire.GroupChange[] = [];
  for (const [key, { group }] of changes) {
    if (group !== undefined) groupChanges.push(create(wire.GroupChangeSchema, { key, group: hashGroup(group), isDeclared: group !== "" }));
  }
  return groupChanges;
}

export function addToPart(part: wire.Part, key: string, change: Change): void {
  if (changesBody(change)) {
    part.writes.push({
      ...emptyWrite,
      key,
      content: change.content ?? emptyWrite.content,
      delete: change.isDelete === true,
      clearCounters: change.clearsCounters !== undefined && !change.isDelete,
      refEdits: listEdits(change).map(({ ref, remove }) => create(wire.RefEditSchema, { ref, remove })),
    });
  }
  for (const [counter, { delta, min, max }] of change.adds ?? []) {
    part.adds.push(create(wire.AddSchema, { key, counter, delta, min: min === minInt64 ? undefined : min, max: max === maxInt64 ? undefined : max }));
  }
}
