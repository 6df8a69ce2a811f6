import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { decodeObject, encodeContent } from "../dist/object.js";
import { ContentSchema } from "../dist/wire.js";

const texts = ["", "plain", "é", "\ufffd", "\ufeffmarked", "🚚", "a".repeat(127), "a".repeat(195), "é".repeat(500)];

test("contents are coded as the generated code does", () => {
  for (const text of texts) {
    for (const key of texts.slice(1)) {
      const [value, refs] = [new TextEncoder().encode(text), [{ label: "first", key: "a" }, { label: text, key }, { label: "last", key: "z" }]];
      const expected = toBinary(ContentSchema, create(ContentSchema, { value, refs }));
      const encoded = [encodeContent(text, refs), encodeContent(value, refs)];
      encodeContent("a later value", []);
      assert.deepEqual(encoded, [expected, expected]);
      const object = decodeObject("key", expected);
      assert.deepEqual([object.value, object.refs], [value, refs]);
    }
  }
});

test("malformed contents are refused", () => {
  const content = encodeContent("value", [{ label: "label", key: "key" }]);
  assert.throws(() => decodeObject("key", content.subarray(0, -1)));
  assert.throws(() => decodeObject("key", content.fill(0xff, -1)));
});
