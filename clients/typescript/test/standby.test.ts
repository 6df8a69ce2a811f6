import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { outranks, replaces } from "../src/promotion.js";
import { WelcomeSchema } from "../src/wire.js";

test("of two clusters that have replaced each other, only the one with the higher term takes clients", () => {
  const [former, current] = [2n, 3n].map((term) => create(WelcomeSchema, { clusterId: term, term, replacedClusterIds: [5n - term], binaryVersion: 3 }));
  assert.deepEqual([outranks(current!, former!), outranks(former!, current!)], [true, false]);
  assert.equal(replaces(former!, current!.clusterId, current!.term), false);
});
