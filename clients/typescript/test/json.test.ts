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
