import { create } from "@bufbuild/protobuf";
import * as wire from "./wire.js";
import { type Change, changesBody } from "./writes.js";
import type { WriteSet } from "./writeset.js";

/** Bounds the contents that later members of one batch replace. */
const maxOverwrittenBytes = 4 << 20;

/** What each member of a batch has changed. While the cluster retains changes, the attempt lists that for the change feed (H7). */
export class MemberChanges {
  readonly #members: wire.BatchMember[] = [];
  readonly #lastWrites = new Map<string, wire.Write>();
  #memberCount = 0;
  #listedBytes = 0;
  #lastAnnotation = "";

  constructor(readonly isListed: boolean) {}

  /** Takes the changes of the next member that writes, before they are merged into those of the earlier members. */
  addMember(changes: ReadonlyMap<string, Change>, earlier: WriteSet, annotation = ""): void {
    this.#memberCount++;
    this.#lastAnnotation = annotation;
    if (!this.isListed) return;
    const member = create(wire.BatchMemberSchema, { annotation });
    for (const [key, change] of changes) {
      const before = earlier.getChange(key);
      const hasDeleted = change.clearsCounters !== before?.clearsCounters;
      if (changesBody(change) && !change.isInherited) {
        const write = create(wire.WriteSchema, { key, content: change.content, delete: change.isDelete, clearCounters: hasDeleted && !change.isDelete });
        member.writes.push(write);
        this.#lastWrites.set(key, write);
        this.#listedBytes += write.content.length;
      }
      for (const [counter, add] of change.adds ?? []) {
        const earlierAdd = hasDeleted ? undefined : before?.adds?.get(counter);
        if (add !== earlierAdd) member.adds.push(create(wire.AddSchema, { key, counter, delta: BigInt.asIntN(64, add.delta - (earlierAdd?.delta ?? 0n)) }));
      }
    }
    this.#members.push(member);
  }

  /** Reports whether next replaces an earlier write that cannot be listed. Only a leader knows the result of a reference edit. */
  hidesWrite(earlier: Change, next: Change): boolean {
    return this.isListed && changesBody(earlier) && !next.isInherited && (earlier.lastEdit !== undefined || this.#listedBytes > maxOverwrittenBytes);
  }

  describeMembers(commit: wire.Commit): void {
    if (this.#memberCount === 1) commit.annotation = this.#lastAnnotation;
    if (this.#memberCount < 2) return;
    for (const write of this.#lastWrites.values()) write.content = new Uint8Array(); // the parts have it
    commit.members = this.#members;
    commit.omitsMembers = !this.isListed;
  }
}
