import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeObject, type Ref } from "../dist/object.js";
import { applyEdits } from "../dist/ref_edits.js";
import { type Change, withAdd, withContent, withRefEdit } from "../dist/writes.js";

test("every version of edited content keeps its references", () => {
  let seed = 1;
  const drawBelow = (limit: number) => (seed = (seed * 48271) % 2147483647) % limit;
  const versions = [{ change: withContent("depot", {}, "value", []), expected: [] as Ref[], edits: [] as { ref: Ref; remove: boolean }[] }];
  for (let step = 0; step < 2000; step++) {
    const base = versions[drawBelow(5) === 0 ? drawBelow(versions.length) : versions.length - 1]!;
    const [ref, remove] = [{ label: "load", key: `${drawBelow(8)}` }, drawBelow(3) === 0];
    const others = base.expected.filter(({ key }) => key !== ref.key);
    const expected = remove ? others : others.length < base.expected.length ? base.expected : [...others, ref];
    versions.push({ change: withRefEdit("depot", base.change, ref, remove), expected, edits: [...base.edits, { ref, remove }] });
  }
  for (const { change, expected, edits } of versions) {
    assert.deepEqual([decodeObject("depot", change.content!).refs, applyEdits([], edits)], [expected, expected]);
  }
});

test("references that are added after a put share a few buffers", () => {
  let change = withContent("depot", {}, "value", []);
  const buffers = new Set<unknown>();
  for (let index = 0; index < 2000; index++) {
    change = withRefEdit("depot", change, { label: "load", key: `load/${index}` }, false);
    buffers.add(change.content!.buffer);
  }
  assert(buffers.size < 20, `${buffers.size} buffers`);
});

test("an add to a 257th counter is refused at once", () => {
  let change: Change = {};
  for (let index = 0; index < 256; index++) change = withAdd("depot", change, `counter${index}`, 1, {});
  withAdd("depot", change, "counter0", 1, {});
  assert.throws(() => withAdd("depot", change, "other", 1, {}), { code: "too_large" });
});
