import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { QGraphError } from "./errors.js";
import { quote } from "./keyspace.js";
import type { Item } from "./wire.js";
import { finishWriter, takeWriter } from "./writer.js";

/** A labelled reference to another object. */
export interface Ref {
  readonly label: string;
  readonly key: string;
}

const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const lenientDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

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

/** A string value is encoded as UTF-8. */
export function encodeContent(value: Uint8Array | string, refs: readonly Ref[]): Uint8Array {
  const writer = takeWriter();
  if (value.length > 0) {
    writer.tag(1, WireType.LengthDelimited);
    if (typeof value === "string") writer.string(value);
    else writer.bytes(value);
  }
  for (const ref of refs) {
    writer.tag(2, WireType.LengthDelimited).fork();
    if (ref.label !== "") writer.tag(1, WireType.LengthDelimited).string(ref.label);
    writer.tag(2, WireType.LengthDelimited).string(ref.key).join();
  }
  return finishWriter(writer);
}

/** Calls visit with the bounds of each length-delimited field that starts before end. */
function visitFields(reader: BinaryReader, end: number, visit: (field: number, start: number, end: number) => void): void {
  while (reader.pos < end) {
    const [field, wireType] = reader.tag();
    if (wireType !== WireType.LengthDelimited) {
      reader.skip(wireType, field);
      continue;
    }
    const length = reader.uint32();
    const fieldEnd = reader.pos + length;
    if (fieldEnd > end) throw new RangeError("the content of an object is malformed");
    visit(field, reader.pos, fieldEnd);
    reader.pos = fieldEnd;
  }
}

/** Returns a function that decodes ranges of content from offset on. One call of a TextDecoder serves them all if they are ASCII. */
function createTextReader(content: Uint8Array, offset: number): (start: number, end: number) => string {
  const text = lenientDecoder.decode(content.subarray(offset));
  const isAscii = text.length === content.length - offset && !text.includes("\ufffd");
  return (start, end) => (isAscii ? text.slice(start - offset, end - offset) : decoder.decode(content.subarray(start, end)));
}

export function decodeObject(key: string, content: Uint8Array, version = 0n): GraphObject {
  let value: Uint8Array | undefined;
  let readText: ReturnType<typeof createTextReader> | undefined;
  const refs: Ref[] = [];
  const reader = new BinaryReader(content);
  visitFields(reader, content.length, (field, start, end) => {
    if (field === 1) value = content.slice(start, end);
    if (field !== 2) return;
    const ref = { label: "", key: "" };
    readText ??= createTextReader(content, start);
    visitFields(reader, end, (refField, textStart, textEnd) => {
      if (refField === 1) ref.label = readText!(textStart, textEnd);
      else if (refField === 2) ref.key = readText!(textStart, textEnd);
    });
    refs.push(ref);
  });
  return new GraphObject(key, true, value, refs, version);
}

export function decodeItem(item: Item): GraphObject {
  return item.absent ? new GraphObject(item.key, false) : decodeObject(item.key, item.content, item.version);
}
