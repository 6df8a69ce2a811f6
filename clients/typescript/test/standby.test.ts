import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { outranks, replaces } from "../src/promotion.js";
import { WelcomeSchema } from "../src/wire.js";

test("of two clusters that have replaced each other, only the one with the higher term takes clients", () => {
  const [former, current] = [2n, 3n].map((term) => create(WelcomeSchema, { clusterId: term, term, replacedClusterIds: [5n - term], binaryVersion: 3 }));
  assert.deepEqual([outranks(current!, former!), outranks(former!, current!)], [true, false]);
  assert.equal(replaces(former!, current!), false);
});

test("a restored cluster without a term replaces its source, but not its own promoted standby", () => {
  const createWelcome = (clusterId: bigint, term: bigint, replacedClusterIds: bigint[]) =>
    create(WelcomeSchema, { clusterId, term, replacedClusterIds, binaryVersion: 3 });
  const [source, restored, standby] = [createWelcome(1n, 2n, [3n]), createWelcome(2n, 0n, [1n, 3n]), createWelcome(3n, 3n, [2n, 1n])];
  assert.deepEqual([replaces(restored, source), replaces(restored, standby)], [true, false]);
  assert.deepEqual([outranks(standby, restored), outranks(restored, standby)], [true, false]);
});
