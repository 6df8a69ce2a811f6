import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, hasCode } from "@dalmoor-freight/qgraph";
import { TestCluster, waitUntil } from "./cluster.js";

let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "3", "--fault-tolerance", "1");
  client = await Client.connect({ urls: cluster.listUrls() });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

const putEmail = (key: string, email: string) => client.update((tx) => tx.putJson(key, { email }));

test("a unique index is built, refuses a duplicate by name, and is dropped", async () => {
  const index = { name: "email", prefix: "user/", fields: ["email"], unique: true };
  await Promise.all([putEmail("user/1", "a"), putEmail("user/2", "a")]);
  await assert.rejects(client.createIndex(index), { code: "unique_violation", index: "email" });
  assert.equal((await client.listIndexes())[0]!.state, "failed");
  await putEmail("user/2", "b");
  await client.createIndex(index);
  assert.deepEqual(await client.listIndexes(), [{ ...index, where: [], partitions: 16, expireAfterSeconds: undefined, state: "ready", progress: 1, objectCount: 2, error: "" }]);
  await assert.rejects(putEmail("user/3", "b"), { name: "UniqueViolationError", index: "email", key: "user/3", existingKey: "user/2" });
  await client.dropIndex("email");
  await putEmail("user/3", "b");
  await assert.rejects(client.dropIndex("email"), { code: "not_found" });
  await assert.rejects(client.createIndex({ name: "email", fields: "email" as never }), { code: "invalid" });
  await assert.rejects(client.createIndex({ name: "other", fields: ["a"], conditions: ["a = 1"] } as never), /unknown option conditions/);
  await assert.rejects(client.createIndex({ name: "email", fields: ["a..b"] }), { code: "invalid" });
});

test("a batch hides no member's violation", { timeout: 60_000 }, async () => {
  await client.createIndex({ name: "slot", prefix: "seat/", fields: ["slot"], unique: true });
  await client.update((tx) => [tx.putJson("seat/taken", { slot: 0 }), tx.putJson("seat/hot", { slot: 1, count: 0 })]);
  // A server refuses an update whose estimated wait exceeds its timeout, and it multiplies one slow batch's time by the queue's length.
  const options = { timeoutMs: 3_600_000 };
  const moveSeat = (slot: number) =>
    client.update(async (tx) => tx.putJson("seat/hot", { slot, count: (await tx.getJson<{ count: number }>("seat/hot")).count + 1 }), options);
  const slots = Array.from({ length: 400 }, (_, index) => (index % 40 === 20 ? 0 : 1));
  const results = await Promise.all(slots.map((slot) => moveSeat(slot).catch((error: unknown) => error)));
  assert.deepEqual(results.map((result) => (hasCode(result, "unique_violation") ? 0 : (result ?? 1))), slots);
  assert.deepEqual(await client.view((tx) => tx.getJson("seat/hot")), { slot: 1, count: 390 });
  cluster.runCommand("verify");
});

test("an object expires", async () => {
  await client.createIndex({ name: "sessions", prefix: "session/", fields: ["ends:time"], expireAfterSeconds: 0 });
  await client.update((tx) => [tx.putJson("session/1", { ends: new Date() }), tx.putJson("session/2", { ends: new Date(Date.now() + 3_600_000) })]);
  await waitUntil(async () => (await client.view((tx) => tx.count({ index: "sessions" }))) === 1);
  await client.view((tx) => tx.get("session/2"));
});

test("an index that is partitioned by the folded elements of an array is listed, declared again and queried", async () => {
  await client.update((tx) => [tx.putJson("crate/1", { tags: ["Cold", "Straße"] }), tx.putJson("crate/2", { tags: ["STRASSE"] })]);
  await client.createIndex({ name: "tags", prefix: "crate/", fields: ["tags[]:nocase"], partitionBy: "tags[]:nocase" });
  const status = (await client.listIndexes()).find(({ name }) => name === "tags")!;
  assert.equal(status.partitionBy, "tags[]:nocase");
  await client.createIndex(status);
  assert.deepEqual((await client.view((tx) => tx.query({ index: "tags", equal: ["strasse"] }))).keys, ["crate/1", "crate/2"]);
  await assert.rejects(client.createIndex({ name: "other", fields: ["a", "b"], partitionBy: "b" }), /expected its first field/);
});

test("a sum is exact, and is watched beside a traversal from a query", async () => {
  const putLoad = (number: number, weight: unknown) =>
    client.update((tx) => tx.put(`load/${number}`, JSON.stringify({ depot: "leeds", weight }), [{ label: "truck", key: `truck/${number}` }]));
  await client.createIndex({ name: "board", prefix: "load/", fields: ["depot", "weight"], partitionBy: "depot" });
  await Promise.all([putLoad(1, 0.1), putLoad(2, 0.2), putLoad(3, "heavy")]);
  const query = { index: "board", equal: ["leeds"] };
  const totals = { count: 3, numberCount: 2, sum: 0.3, exactSum: "0.3" };
  assert.deepEqual(await client.view((tx) => tx.sum(query, "weight")), totals);
  for (const [limit, field] of [[0, "weight"], [1, "weight"], [undefined, ""], [undefined, "other"]] as const) {
    await assert.rejects(client.view((tx) => tx.sum({ ...query, ...(limit !== undefined && { limit }) }, field)), { code: "invalid" });
  }
  for (const name of ["start", "end"]) {
    await assert.rejects(client.view((tx) => tx.count({ ...query, [name]: null })), { code: "invalid", message: /is null; omit it/ });
  }
  assert.throws(() => client.watch({ keys: ["a"], count: true }), { code: "invalid" });
  assert.throws(() => client.watch({ query, traversal: { roots: ["a"] } }), { code: "invalid" });
  assert.throws(() => client.watch({ traversal: {} }), { code: "invalid" });

  const watchers = [{ query, sum: "weight" }, { query, count: true }, { query: { ...query, limit: 1 }, traversal: {} }].map((options) => client.watch(options));
  const readFrames = () => Promise.all(watchers.map(async (watcher) => (await watcher[Symbol.asyncIterator]().next()).value!));
  let [summed, counted, traversed] = await readFrames();
  assert.deepEqual([summed!.totals, counted!.totals!.count, traversed!.members], [totals, 3, ["load/1", "truck/1"]]);
  await putLoad(4, -1);
  [summed, counted, traversed] = await readFrames();
  assert.deepEqual([summed!.totals!.exactSum, counted!.totals!.count, traversed!.members], ["-0.7", 4, ["load/4", "truck/4"]]);
  for (const watcher of watchers) watcher.close();
});
