import assert from "node:assert/strict";
import { test } from "node:test";
import { modifyJsonText } from "../dist/json.js";

test("the result of an assignment that changes nothing does not replace the document", () => {
  const text = JSON.stringify({ address: { city: "Leeds" }, due: new Date(0), stops: [{ hour: 9 }] });
  const assignments = [
    (value: any) => (value.address = { city: "Leeds" }),
    (value: any) => (value.due = new Date(0)),
    (value: any) => (value.stops[0] = { hour: 9 }),
  ];
  for (const modify of assignments) assert.throws(modifyJsonText(text, modify), { code: "invalid" }, String(modify));
  assert.throws(modifyJsonText("[[1],[2]]", (rows: number[][]) => (rows[0] = [1])), { code: "invalid" });
  assert.equal(modifyJsonText(text, (value: any) => ({ address: value.address }))(), `{"address":{"city":"Leeds"}}`);
});

test("the result of a splice that removes nothing does not replace the array", () => {
  assert.throws(modifyJsonText("[1,2,3]", (list: number[]) => list.splice(10)), { code: "invalid" });
  assert.throws(modifyJsonText("[[1]]", (rows: number[][]) => rows[0]!.splice(10)), { code: "invalid" });
  assert.equal(modifyJsonText("[1,2,3]", (list: number[]) => void list.splice(1))(), "[1]");
  assert.equal(modifyJsonText("[1,2,3]", (list: number[]) => void list.splice(1, 1, 4, 5))(), "[1,4,5,3]");
  assert.equal(modifyJsonText("[1,2,3]", (list: number[]) => list.filter((item) => item > 3))(), "[]");
  assert.equal(modifyJsonText("[1,2,3]", (list: number[]) => structuredClone(list).reverse())(), "[3,2,1]");
});
