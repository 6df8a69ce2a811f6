import { create } from "@bufbuild/protobuf";
import * as wire from "./wire.js";
import { type Change, replacesBody } from "./writes.js";

// The deltas of one commit have at most maxDeltaBytes. A hint above maxHintBytes costs more than the read that it saves.
const maxDeltaBytes = 1 << 20;
const maxHintBytes = 16 << 10;

function hasAnyPrefix(key: string, prefixes: string[]): boolean {
  return !key.startsWith("\0") && prefixes.some((prefix) => key.startsWith(prefix));
}

/** Describes the bodies that the writes of one commit replace, so that the server can derive index entries without a read (H10). */
export class IndexingBuilder {
  #usedBytes = 0;

  constructor(readonly known: wire.IndexedPrefixes) {}

  /** `overwritten` has what earlier members of the batch have done to the body (M1). */
  describeWrite(write: wire.Write, read: wire.Item | undefined, overwritten: readonly Change[] = []): void {
    if (!hasAnyPrefix(write.key, this.known.prefixes)) return;
    const indexing = (write.indexing = create(wire.WriteIndexingSchema));
    if (read) indexing.previous = this.#buildDelta(write.content, read.absent ? undefined : read.content, maxHintBytes);
    if (!hasAnyPrefix(write.key, this.known.constrainedPrefixes)) return;
    for (const change of overwritten) {
      const delta = replacesBody(change) && this.#buildDelta(write.content, change.content, maxDeltaBytes);
      if (delta) indexing.overwritten.push(delta);
      else indexing.omitsOverwritten = true;
    }
  }

  /** Returns undefined if the result would be too large. */
  #buildDelta(base: Uint8Array, content: Uint8Array | undefined, maxBytes: number): wire.ContentDelta | undefined {
    if (!content) return create(wire.ContentDeltaSchema, { isAbsent: true });
    const commonLimit = Math.min(base.length, content.length);
    let prefixBytes = 0;
    let suffixBytes = 0;
    while (prefixBytes < commonLimit && base[prefixBytes] === content[prefixBytes]) prefixBytes++;
    while (prefixBytes + suffixBytes < commonLimit && base[base.length - 1 - suffixBytes] === content[content.length - 1 - suffixBytes]) suffixBytes++;
    const middle = content.subarray(prefixBytes, content.length - suffixBytes);
    if (middle.length > Math.min(maxBytes, maxDeltaBytes - this.#usedBytes)) return undefined;
    this.#usedBytes += middle.length;
    return create(wire.ContentDeltaSchema, { prefixBytes, middle, suffixBytes });
  }
}
