import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type CommittedTransaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "./cluster.js";

let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "3", "--fault-tolerance", "1");
  cluster.runCommand("changes", "enable", "--previous-values", "hot", "--previous-values", "a/");
  client = await Client.connect({ urls: cluster.listUrls() });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

const getLatestCursor = async () => (await client.changes.read({ after: "latest" })).cursor;

async function readAll(after: string): Promise<CommittedTransaction[]> {
  const page = await client.changes.read({ after });
  return page.hasMore ? [...page.transactions, ...(await readAll(page.cursor))] : page.transactions;
}

test("the members of a batch are separate transactions, with their own values, deletions and deltas", async () => {
  await client.update((tx) => tx.put("hot", "0"));
  const cursor = await getLatestCursor();
  const increment = (annotation: string) =>
    client.update(async (tx) => {
      const count = (await tx.get("hot")).json<number>() + 1;
      tx.put("hot", String(count));
      if (count % 7 === 0) tx.delete("other");
      if (count % 7 <= 1) tx.put("other", "");
      if (count % 7 === 3) tx.addRef("other", { label: "", key: String(count) });
      tx.add("hot", "sum", count);
      return count;
    }, { annotation });
  const annotations: string[] = [];
  await Promise.all(Array.from({ length: 20 }, async (_, worker) => {
    const annotation = worker % 3 === 0 ? "" : `user ${worker}`;
    for (let index = 0; index < 10; index++) annotations[(await increment(annotation)) - 1] = annotation;
  }));
  const transactions = await readAll(cursor);
  assert.equal(transactions.length, 200);
  assert.deepEqual(transactions.map(({ annotation }) => annotation), annotations);
  transactions.forEach(({ changes: [hot, other] }, index) => {
    const count = index + 1;
    assert.deepEqual([hot!.object!.json(), hot!.adds], [count, new Map([["sum", BigInt(count)]])]);
    assert.deepEqual([hot!.previous!.json(), other?.previous], [index, undefined]);
    assert.equal(other?.deleted, [0, 1, 3].includes(count % 7) ? count % 7 === 0 : undefined);
    if (count % 7 === 3) assert.deepEqual(other!.object!.listRefs(""), [String(count)]);
  });
  assert.ok(transactions.some(({ changes }) => changes[0]!.object!.version === 0n), "no attempt carried several transactions");
});

test("follow yields new transactions under its prefixes, until its signal is aborted", async () => {
  const controller = new AbortController();
  const feed = client.changes.follow({ after: await getLatestCursor(), prefixes: ["a/"], signal: controller.signal });
  const next = feed.next();
  await client.update((tx) => tx.put("b/1", ""));
  await client.update((tx) => (tx.put("a/1", "x"), tx.put("b/2", "")));
  const { changes, principal, time } = (await next).value as CommittedTransaction;
  assert.deepEqual([principal, changes.map(({ key }) => key)], ["-", ["a/1"]]);
  assert.equal(changes[0]!.previous, null);
  assert.ok(Math.abs(time.getTime() - Date.now()) < 600_000);
  const last = feed.next();
  controller.abort();
  await assert.rejects(last, { code: "aborted" });
});

test("a consumer gets a batch again after its handler has failed, and not after it has returned", async () => {
  await client.changes.createConsumer("jobs", { prefixes: ["job/"] });
  for (const key of ["job/1", "job/2"]) await client.update((tx) => tx.put(key, ""));
  const keys: string[] = [];
  const failure = new Error("the handler has failed");
  const failAtSecondJob = ([transaction]: CommittedTransaction[]) => {
    if (keys.push(transaction!.changes[0]!.key) > 1) throw failure;
  };
  for (let count = 0; count < 2; count++) await assert.rejects(client.changes.consume("jobs", failAtSecondJob, { limit: 1 }), failure);
  assert.deepEqual(keys, ["job/1", "job/2", "job/2"]);
  assert.deepEqual((await client.changes.listConsumers()).map(({ name, expired }) => [name, expired]), [["jobs", false]]);
  await client.changes.deleteConsumer("jobs");
  await assert.rejects(client.changes.consume("jobs", () => {}), { code: "not_found" });
});

test("bad input is refused", async () => {
  for (const options of [{ after: "now" }, { after: "latest", limit: -1 }, { after: "latest", prefixes: ["\0"] }]) {
    await assert.rejects(client.changes.read(options), { code: "invalid" });
  }
  await assert.rejects(client.update(() => {}, { annotation: "x".repeat(1025) }), { code: "too_large" });
  await assert.rejects(client.changes.read({ after: "0".repeat(55) }), { code: "cursor_expired" });
});

test("partitions have each change once, and a key's changes are found by key and time", async () => {
  const start = await getLatestCursor();
  await client.changes.createConsumer("parts", { prefixes: ["part/"], excludedPrefixes: ["part/gps"], partitions: 4 });
  const keys = Array.from({ length: 20 }, (_, index) => `part/${index}`);
  for (const value of ["1", "2"]) await client.update((tx) => [...keys, "part/gps"].forEach((key) => tx.put(key, value)));
  const expected = new Map(keys.map((key) => [key, [1, 2]]));
  const addValues = (values: Map<string, number[]>, { changes }: CommittedTransaction) => {
    for (const { key, object } of changes) values.set(key, [...(values.get(key) ?? []), object!.json<number>()]);
  };

  const [consumed, partitions, controller] = [new Map<string, number[]>(), new Set<number>(), new AbortController()];
  const handle = (batch: CommittedTransaction[]) => {
    for (const transaction of batch) addValues(consumed, transaction), partitions.add(transaction.partition);
    if ([...consumed.values()].flat().length >= 2 * keys.length) controller.abort();
  };
  await assert.rejects(client.changes.consume("parts", handle, { signal: controller.signal }), { code: "aborted" });
  assert.deepEqual([consumed, partitions], [expected, new Set([0, 1, 2, 3])]);
  await assert.rejects(client.changes.consume("parts", handle, { partitions: [4] }), { code: "invalid" });

  const [read, through] = [new Map<string, number[]>(), await getLatestCursor()];
  for (const partition of [0, 1, 2]) {
    for await (const transaction of client.changes.follow({ after: start, through, partition, partitions: 3, excludedPrefixes: ["part/gps"] })) addValues(read, transaction);
  }
  assert.deepEqual(read, expected);

  const { transactions } = await client.changes.read({ after: "earliest", key: "part/1" });
  assert.deepEqual(transactions.map(({ changes }) => changes.map(({ key }) => key)), [["part/1"], ["part/1"]]);
  const later = await client.changes.read({ after: "earliest", key: "part/1", since: new Date(transactions[1]!.time.getTime() + 1) });
  assert.deepEqual(later.transactions, []);
});

test("a function that defers its work commits and acknowledges nothing", async () => {
  await client.changes.createConsumer("deferring", { prefixes: ["deferred/"] });
  await client.update((tx) => tx.put("deferred/1", ""));
  const generators = [function* () {}, async function* () {}];
  const promise = Promise.resolve();
  const containers = [[promise], [[promise]], new Set([promise]), new Map([["a", promise]]), { a: [promise] }];
  const deferringFunctions = [...generators, ...containers.map((container) => () => container)] as (() => unknown)[];
  for (const body of deferringFunctions) {
    const expected = { code: "invalid", message: /has returned a (generator|result that contains promises)/ };
    await assert.rejects(client.update((tx) => (tx.delete("deferred/1"), body())), expected);
    await assert.rejects(client.update((tx) => (tx.delete("deferred/1"), tx.nest(body).then(() => {}))), expected);
  }
  const cycle: unknown[] = [];
  cycle.push(cycle);
  assert.equal(await client.update(async (tx) => (await tx.get("deferred/1"), cycle)), cycle);
  for (const handle of deferringFunctions) {
    const signal = AbortSignal.timeout(60_000);
    await assert.rejects(client.changes.consume("deferring", handle as never, { signal }), { code: "invalid", message: /handle has returned/ });
  }
});
