import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type ReadTransaction } from "@dalmoor-freight/qgraph";
import { WriteSet } from "../dist/writeset.js";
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

test("a put does not inspect the queued nests that write other keys", async (context) => {
  const taskKeys = keys.slice(0, 200);
  const spy = context.mock.method(WriteSet.prototype, "listChangingSets");
  await client.update((tx) => {
    spy.mock.resetCalls();
    return Promise.all(taskKeys.map(async (key) => {
      await tx.nest((nested) => nested.putJson(key, 0));
      tx.putJson(key, (await tx.getJson<number>(key)) + 1);
    }));
  });
  assert.equal(spy.mock.callCount(), 0);
  assert.deepEqual((await client.view((tx) => tx.getMany(taskKeys))).map((object) => object.json()), taskKeys.map(() => 1));
});
