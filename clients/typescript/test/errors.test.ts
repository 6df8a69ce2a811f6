import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type ReadTransaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "./cluster.js";

let cluster: TestCluster;
let client: Client;
let writer: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  client = await Client.connect({ urls: cluster.listUrls() });
  writer = await Client.connect({ urls: cluster.listUrls() });
});

after(async () => {
  client?.close();
  writer?.close();
  await cluster.stop();
});

const refusedReads: [read: (tx: ReadTransaction) => Promise<unknown>, code: string][] = [
  [(tx) => tx.get(""), "invalid"],
  [(tx) => tx.getJson("k".repeat(2000)), "too_large"],
  [(tx) => tx.getMany("key" as never), "invalid"],
  [(tx) => tx.getMany(Array.from({ length: 100_001 }, (_, index) => `row/${index}`)), "too_large"],
  [(tx) => tx.getCounter("key", ""), "invalid"],
  [(tx) => tx.scan("no tag"), "invalid"],
  [(tx) => tx.scan("{tag}", { limit: -1 }), "invalid"],
  [(tx) => tx.traverse(["key"], { depth: -1 }), "invalid"],
  [(tx) => tx.query({ index: "unknown" }), "invalid"],
  [(tx) => tx.count({ limit: -1 }), "invalid"],
];

test("a read with a bad argument prevents the commit, even if its error is caught", async () => {
  for (const [read, code] of refusedReads) {
    await assert.rejects(client.update(async (tx) => (tx.put("{ignored}", ""), await read(tx).catch(() => {}))), { code }, String(read));
  }
  await assert.rejects(client.update(async (tx) => (tx.put("{ignored}", ""), await tx.modifyJson("", () => {}).catch(() => {}))), { code: "invalid" });
  assert.deepEqual(await client.view((tx) => tx.scan("{ignored}")), []);
});

test("a read error that follows a stale read never reaches the caller", async () => {
  for (const [read] of refusedReads) {
    for (const method of ["view", "update"] as const) {
      await client.update((tx) => tx.put("state", "stale"));
      const readIfStale = async (tx: ReadTransaction) => {
        const text = (await tx.get("state")).text();
        if (text === "stale") await writer.update((other) => other.put("state", "current")).then(() => read(tx));
        return text;
      };
      assert.equal(await client[method](readIfStale), "current", `${method}: ${read}`);
    }
  }
});

test("modifyJson keeps its function's reference edits, and overwrites none of its other writes", async () => {
  const ref = { label: "load", key: "shipment/1" };
  await client.update((tx) => tx.putJson("truck", 1));
  await client.update((tx) => tx.modifyJson<number>("truck", (count) => (tx.addRef("truck", ref), count + 1)));
  await assert.rejects(client.update((tx) => tx.modifyJson("truck", () => tx.putJson("truck", 7))), { code: "invalid" });
  await assert.rejects(client.update((tx) => tx.modifyJson("truck", () => tx.delete("truck"))), { code: "invalid" });
  await assert.rejects(client.update((tx) => (tx.delete("other"), tx.modifyJson("truck", () => NaN).catch(() => {}))), { code: "invalid" });
  const truck = await client.view((tx) => tx.get("truck"));
  assert.deepEqual([truck.json(), truck.refs], [2, [ref]]);
});

test("cacheBytes may be fractional, and connect refuses one that is no size", async () => {
  for (const cacheBytes of [1_000_000.5, 0.5, Infinity]) {
    const other = await Client.connect({ urls: cluster.listUrls(), cacheBytes });
    await other.update(async (tx) => (await tx.getMany(["cached"]), tx.put("cached", ""))).finally(() => other.close());
  }
  for (const cacheBytes of [NaN, "1000" as never]) await assert.rejects(Client.connect({ urls: cluster.listUrls(), cacheBytes }), { code: "invalid" });
});

test("a misnamed bound, and a string for a list of prefixes, are refused", async () => {
  for (const bounds of [{ minimum: 0 }, 0]) {
    await assert.rejects(client.update((tx) => (tx.put("depot", ""), tx.add("depot", "free", -1, bounds as never))), { code: "invalid" });
  }
  await assert.rejects(client.changes.createConsumer("orders", { prefixes: "o/" as never }), /prefixes is not an array/);
});
