import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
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

test("a put after a scan that has missed a queued nest's change is refused, even after another read", async () => {
  const key = "{stale}/truck";
  await client.update((tx) => tx.putJson(key, 0));
  for (const method of ["get", "scan"] as const) {
    await assert.rejects(client.update(async (tx) => {
      const scanning = tx.scan(key);
      const [[truck]] = await Promise.all([scanning, tx.nest(() => scanning), tx.nest((nested) => nested.putJson(key, 1))]);
      await tx[method](key);
      tx.putJson(key, truck!.json<number>() + 10);
    }), { code: "invalid" });
  }
});

test("a put commits after a scan that follows a nest's change, although a count has missed that change", async () => {
  const key = "{fresh}/truck";
  await client.update((tx) => tx.putJson(key, 0));
  await client.update(async (tx) => {
    await Promise.all([tx.nest((nested) => nested.putJson(key, 1)), tx.count({ prefix: key })]);
    for (const truck of await tx.scan(key)) tx.putJson(key, truck.json<number>() + 10);
  });
  assert.equal(await client.view((tx) => tx.getJson(key)), 11);
});

test("a put after a count that has missed a nest's creation of the key is refused, even after a scan", async () => {
  const key = "{created}/truck";
  await assert.rejects(client.update(async (tx) => {
    const [, truckCount] = await Promise.all([tx.nest((nested) => nested.putJson(key, 1)), tx.count({ prefix: key })]);
    await tx.scan(key);
    if (truckCount === 0) tx.putJson(key, 0);
  }), { code: "invalid" });
});

test("a read after a scan does not inspect the nests that only add to a counter of its key", async (context) => {
  const [key, taskCount] = ["{depot}/stock", 50];
  await client.update((tx) => tx.putJson(key, {}));
  const spy = context.mock.method(WriteSet.prototype, "listChangingSets");
  await client.update(async (tx) => {
    const scanning = tx.scan(key);
    await Promise.all(Array.from({ length: taskCount }, () => tx.nest((nested) => scanning.then(() => nested.add(key, "orders", 1)))));
    await tx.get(key);
  });
  assert.equal(spy.mock.callCount(), 0);
  assert.equal(await client.view((tx) => tx.getCounter(key, "orders")), BigInt(taskCount));
});

test("concurrent reads of absent keys share their wait for the other reads", async (context) => {
  const absentKeys = keys.slice(0, 1500).map((key) => `absent/${key}`);
  const spy = context.mock.method(WriteSet.prototype, "waitForNextWaiter");
  await client.update((tx) => {
    spy.mock.resetCalls();
    return Promise.all(absentKeys.map((key) => tx.get(key).then(() => assert.fail(`${key} exists`), (error) => {
      if (error.code !== "not_found") throw error;
    })));
  });
  assert.ok(spy.mock.callCount() <= 10, `${spy.mock.callCount()} waits for ${absentKeys.length} reads`);
});

test("in a browser, the handlers of concurrent failed reads run in turn", async () => {
  const program = `import { Client } from "@dalmoor-freight/qgraph";
    const client = await Client.connect({ urls: ${JSON.stringify(cluster.listUrls())}, timeoutMs: 60_000 });
    console.log(await client.update(async (tx) => {
      tx.putJson("stop-count", 0);
      const countStop = async () => tx.putJson("stop-count", (await tx.getJson("stop-count")) + 1);
      const stops = ["stop/1", "stop/2", "stop/3"];
      await tx.getMany([...stops, "stop-count"]);
      await Promise.all([tx.scan("{unrelated}/"), ...stops.map((key) => tx.get(key).catch(countStop))]);
      return String(await tx.getJson("stop-count"));
    }));
    client.close();`;
  const flags = ["--conditions=browser", "--experimental-websocket", "--input-type=module"];
  const { stdout } = await promisify(execFile)("node", [...flags, "--eval", program], { timeout: 120_000 });
  assert.equal(stdout, "3\n");
});
