import { BinaryReader, BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { QGraphError } from "./errors.js";
import { quote } from "./keyspace.js";
import type { Item } from "./wire.js";

/** A labelled reference to another object. */
export interface Ref {
  readonly label: string;
  readonly key: string;
}

const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** A copy of an object's value and references. The caller owns it. */
export class GraphObject {
  constructor(
    readonly key: string,
    readonly exists: boolean,
    readonly value: Uint8Array = new Uint8Array(),
    readonly refs: Ref[] = [],
    /**
     * Grows with each committed write. It is 0 if the object is absent or the transaction wrote it. For a hot object, a
     * first use after the transaction has ended also gives 0 if the version is unknown, because the commit's reply was lost.
     */
    readonly version = 0n,
  ) {}

  /** Returns the value as UTF-8 text. */
  text(): string {
    if (!this.exists) throw newNotFoundError(this.key);
    return decoder.decode(this.value);
  }

  /** Returns the value parsed as JSON. The type is not checked. */
  json<T = unknown>(): T {
    return JSON.parse(this.text()) as T;
  }

  /** Returns the keys of the references with this label. */
  listRefs(label: string): string[] {
    return this.refs.filter((ref) => ref.label === label).map((ref) => ref.key);
  }
}

export function newNotFoundError(key: string): QGraphError {
  return new QGraphError("not_found", `object not found: key ${quote(key)}`);
}

// Content and Ref each have the length-delimited fields 1 and 2. They are coded directly, because
// the reflective codec costs several times more per reference.

export function encodeContent(value: Uint8Array, refs: readonly Ref[]): Uint8Array {
  const writer = new BinaryWriter();
  if (value.length > 0) writer.tag(1, WireType.LengthDelimited).bytes(value);
  for (const ref of refs) {
    writer.tag(2, WireType.LengthDelimited).fork();
    if (ref.label !== "") writer.tag(1, WireType.LengthDelimited).string(ref.label);
    writer.tag(2, WireType.LengthDelimited).string(ref.key).join();
  }
  return writer.finish();
}

function visitFields(message: Uint8Array, visit: (field: number, data: Uint8Array) => void): void {
  for (const reader = new BinaryReader(message); reader.pos < reader.len; ) {
    const [field, wireType] = reader.tag();
    if (wireType === WireType.LengthDelimited) visit(field, reader.bytes());
    else reader.skip(wireType, field);
  }
}

function decodeRef(message: Uint8Array): Ref {
  const ref = { label: "", key: "" };
  visitFields(message, (field, data) => {
    if (field === 1) ref.label = decoder.decode(data);
    else if (field === 2) ref.key = decoder.decode(data);
  });
  return ref;
}

export function decodeObject(key: string, content: Uint8Array, version = 0n): GraphObject {
  let value: Uint8Array | undefined;
  const refs: Ref[] = [];
  visitFields(content, (field, data) => {
    if (field === 1) value = data.slice();
    else if (field === 2) refs.push(decodeRef(data));
  });
  return new GraphObject(key, true, value, refs, version);
}

export function decodeItem(item: Item): GraphObject {
  return item.absent ? new GraphObject(item.key, false) : decodeObject(item.key, item.content, item.version);
}
