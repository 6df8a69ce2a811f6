import { create } from "@bufbuild/protobuf";
import { QGraphError } from "./errors.js";
import { checkKey, checkName, checkText, limits, quote } from "./keyspace.js";
import { decodeObject, encodeContent, GraphObject, type Ref } from "./object.js";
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

/** A persistent list, newest first, so that an undo log can share it. */
interface RefEdit {
  readonly ref: Ref;
  readonly remove: boolean;
  readonly previous: RefEdit | undefined;
}

/** What a run does to one key. It is immutable. */
export interface Change {
  readonly content?: Uint8Array;
  readonly isDelete?: boolean;
  readonly clearsCounters?: boolean;
  readonly lastEdit?: RefEdit;
  readonly adds?: ReadonlyMap<string, Add>;
}

const minInt64 = -(2n ** 63n);
const maxInt64 = 2n ** 63n - 1n;

export function replacesBody(change: Change | undefined): boolean {
  return change?.content !== undefined || change?.isDelete === true;
}

function listEdits(change: Change): RefEdit[] {
  const edits: RefEdit[] = [];
  for (let edit = change.lastEdit; edit; edit = edit.previous) edits.push(edit);
  return edits.reverse();
}

/** Does what a leader does with a reference edit. */
function applyEdit(refs: Ref[], { ref, remove }: Omit<RefEdit, "previous">): Ref[] {
  const isSame = (other: Ref) => other.label === ref.label && other.key === ref.key;
  if (remove) return refs.filter((other) => !isSame(other));
  return refs.some(isSame) ? refs : [...refs, ref];
}

/** Returns the object that results from change. `readBody` is called only if the old body matters. */
export function applyChange(key: string, change: Change | undefined, readBody: () => GraphObject): GraphObject {
  if (change?.content) return decodeObject(key, change.content);
  if (change?.isDelete) return new GraphObject(key, false);
  const body = readBody();
  return change?.lastEdit && body.exists ? new GraphObject(key, true, body.value, listEdits(change).reduce(applyEdit, body.refs)) : body;
}

function checkRef(ref: Ref): void {
  checkKey(ref.key);
  checkText("reference label", ref.label, limits.keyBytes);
}

function checkNotDeleted(key: string, change: Change): void {
  if (change.isDelete) throw new QGraphError("not_found", `the transaction has deleted key ${quote(key)}`);
}

export function withContent(key: string, change: Change, value: Uint8Array, refs: readonly Ref[]): Change {
  if (!(value instanceof Uint8Array)) throw new QGraphError("invalid", `value of ${quote(key)} is neither a string nor a Uint8Array`);
  refs.forEach(checkRef);
  const content = encodeContent(value, refs);
  if (content.length > limits.objectBytes) {
    throw new QGraphError("too_large", `object ${quote(key)} has ${content.length} bytes; the limit is ${limits.objectBytes} (1 MiB)`);
  }
  return { content, clearsCounters: change.clearsCounters, adds: change.adds };
}

export function withRefEdit(key: string, change: Change, { label, key: target }: Ref, remove: boolean): Change {
  const ref = { label, key: target };
  checkRef(ref);
  checkNotDeleted(key, change);
  if (!change.content) return { ...change, lastEdit: { ref, remove, previous: change.lastEdit } };
  const object = decodeObject(key, change.content);
  return withContent(key, change, object.value, applyEdit(object.refs, { ref, remove }));
}

function convertInteger(name: string, value: number | bigint): bigint {
  if (typeof value === "bigint" ? value === BigInt.asIntN(64, value) : Number.isSafeInteger(value)) return BigInt(value);
  throw new QGraphError("invalid", `${name} is ${value}, expected a safe integer or a 64-bit bigint`);
}

/** Merges an add with the earlier one on its counter: the result succeeds exactly if both would, in order. */
export function withAdd(key: string, change: Change, counter: string, amount: number | bigint, bounds: Bounds): Change {
  checkName("counter name", counter, limits.counterNameBytes);
  checkNotDeleted(key, change);
  let delta = convertInteger("delta", amount);
  let min = convertInteger("min", bounds.min ?? minInt64);
  let max = convertInteger("max", bounds.max ?? maxInt64);
  const earlier = change.adds?.get(counter);
  if (earlier) {
    if (earlier.min + delta > min) min = earlier.min + delta;
    if (earlier.max + delta < max) max = earlier.max + delta;
    delta += earlier.delta;
  }
  if (min > max || delta !== BigInt.asIntN(64, delta)) {
    throw new QGraphError("bound", `adding ${amount} to counter ${quote(counter)} of ${quote(key)} overflows, or no value satisfies the bounds`);
  }
  return { ...change, adds: new Map(change.adds).set(counter, { delta, min, max }) };
}

export function addToPart(part: wire.Part, key: string, change: Change): void {
  if (replacesBody(change) || change.lastEdit) {
    part.writes.push(
      create(wire.WriteSchema, {
        key,
        content: change.content,
        delete: change.isDelete,
        clearCounters: change.clearsCounters && !change.isDelete,
        refEdits: listEdits(change).map(({ ref, remove }) => ({ ref, remove })),
      }),
    );
  }
  for (const [counter, { delta, min, max }] of change.adds ?? []) {
    part.adds.push(create(wire.AddSchema, { key, counter, delta, min: min === minInt64 ? undefined : min, max: max === maxInt64 ? undefined : max }));
  }
}

/** The changes of one run, with an undo log for nested transactions. */
export class WriteSet {
  readonly changes = new Map<string, Change>();
  /** Keys and contents only; the server counts edits and adds too. */
  byteCount = 0;
  readonly #undoLog: [key: string, previous: Change | undefined][] = [];

  set(key: string, change: Change): void {
    const savepoint = this.getSavepoint();
    this.#undoLog.push([key, this.#swap(key, change)]);
    const { byteCount } = this;
    const objectCount = this.changes.size;
    if (objectCount <= limits.writtenObjects && byteCount <= limits.writtenBytes) return;
    this.rollBack(savepoint);
    throw new QGraphError(
      "too_large",
      `the transaction writes ${objectCount} objects and ${byteCount} bytes; the limits are ${limits.writtenObjects} objects and 16 MiB`,
    );
  }

  getSavepoint(): number {
    return this.#undoLog.length;
  }

  rollBack(savepoint: number): void {
    for (const [key, previous] of this.#undoLog.splice(savepoint).reverse()) this.#swap(key, previous);
  }

  #swap(key: string, next: Change | undefined): Change | undefined {
    const measure = (change: Change | undefined) => (change ? key.length + (change.content?.length ?? 0) : 0);
    const previous = this.changes.get(key);
    this.byteCount += measure(next) - measure(previous);
    if (next) this.changes.set(key, next);
    else this.changes.delete(key);
    return previous;
  }
}
