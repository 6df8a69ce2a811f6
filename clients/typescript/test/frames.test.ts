import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type Transaction } from "@dalmoor-freight/qgraph";
import NodeWebSocket from "ws";
import { TestCluster } from "./cluster.js";

let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  client = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 60_000 });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

test("a request that exceeds the frame limit is refused", async () => {
  const ref = { label: "l".repeat(1024), key: "k".repeat(1024) };
  const addRefs = (tx: Transaction) => {
    for (let count = 0; count < 50_000; count++) tx.addRef("object", ref);
  };
  await assert.rejects(client.update(addRefs), { code: "too_large" });
});

test("large requests that start together are sent in separate frames", async (context) => {
  const send = context.mock.method(NodeWebSocket.prototype, "send");
  const listKeys = (group: number) => Array.from({ length: 900 }, (_, index) => `${group}/${index}`.padEnd(1000));
  const groups = await client.view((tx) => Promise.all([1, 2, 3].map((group) => tx.getMany(listKeys(group)))));
  assert.equal(groups.flat().length, 2700);
  const frameSizes = send.mock.calls.map((call) => (call.arguments[0] as Uint8Array).length).filter((size) => size > 1000);
  assert.deepEqual(frameSizes.slice(0, 3).map((size) => size < 1 << 20), [true, true, true]);
});
