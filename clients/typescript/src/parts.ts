import { create } from "@bufbuild/protobuf";
import type { ShardRange } from "./consistent.js";
import type { Locations } from "./locations.js";
import * as wire from "./wire.js";

interface Reads {
  readonly items: ReadonlyMap<string, wire.Item>;
  /** The items that ranges validate. */
  readonly scannedKeys: ReadonlySet<string>;
  readonly ranges: readonly ShardRange[];
}

/** Copying a message is several times faster than create. */
const emptyRead = create(wire.ReadSchema);

/** The parts of a commit or validation, by shard. */
export class PartBuilder {
  readonly #parts = new Map<number, wire.Part>();

  constructor(readonly locations: Locations) {}

  getPart(key: string): wire.Part {
    return this.#openPart(this.locations.findShard(key));
  }

  #openPart(shard: number): wire.Part {
    let part = this.#parts.get(shard);
    if (!part) this.#parts.set(shard, (part = create(wire.PartSchema, { shard })));
    return part;
  }

  addReads({ items, scannedKeys, ranges }: Reads): this {
    for (const [id, { key, counter, version, absent, speculativeBallot }] of items) {
      if (!scannedKeys.has(id)) this.getPart(key).reads.push({ ...emptyRead, key, counter, version, absent, speculativeBallot });
    }
    for (const { shard, range } of ranges) this.#openPart(shard).ranges.push(range);
    return this;
  }

  build(): wire.Part[] {
    return [...this.#parts.values()].sort((first, second) => first.shard - second.shard);
  }
}
