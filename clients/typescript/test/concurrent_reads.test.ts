import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type ReadTransaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "./cluster.js";

const keys = Array.from({ length: 9000 }, (_, index) => `truck/${index}`);
let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  client = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 120_000, pingTimeoutMs: 120_000 });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

test("a transaction may have more concurrent reads than a server accepts from one client", async () => {
  await client.update((tx) => keys.forEach((key, index) => (tx.put(key, ""), tx.add(key, "kg", index))));
  const readCounters = (tx: ReadTransaction) => Promise.all(keys.map((key) => tx.getCounter(key, "kg")));
  for (const method of ["view", "update"] as const) assert.deepEqual(await client[method](readCounters), keys.map((_, index) => BigInt(index)));
});

test("many transactions of one client may each have thousands of concurrent reads", async () => {
  const [transactionCount, readCount] = [12, 1500];
  const readAbsentCounters = (index: number) =>
    client.view((tx) => Promise.all(Array.from({ length: readCount }, (_, number) => tx.getCounter(`absent/${index}/${number}`, "kg"))));
  const results = await Promise.all(Array.from({ length: transactionCount }, (_, index) => readAbsentCounters(index)));
  assert.deepEqual(results.flat(), Array(transactionCount * readCount).fill(0n));
});
