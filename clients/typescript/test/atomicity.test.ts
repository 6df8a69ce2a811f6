import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Transaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "./cluster.js";

let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  client = await Client.connect({ urls: cluster.listUrls() });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

const listNames = async (prefix: string) => (await client.view((tx) => tx.scan(prefix))).map(({ key }) => key.slice(prefix.length));
const getObject = (key: string) => client.view((tx) => tx.get(key));

test("work that is not awaited commits wholly or not at all", async () => {
  await client.update((tx) => tx.put("cached", ""));
  const steps: Record<string, (tx: Transaction) => unknown> = {
    cached: (tx) => tx.get("cached"),
    fetched: (tx) => tx.getCounter("cached", "count"),
    slow: (tx) => tx.getCounter("cached", "count").then(() => sleep(5)),
    nest: (tx) => tx.nest(() => sleep(1)),
    microtask: () => undefined,
  };
  for (const [name, step] of Object.entries(steps)) {
    // The function returns at each stage of the work's progress.
    for (let microtaskCount = 0; microtaskCount < 40; microtaskCount++) {
      const prefix = `{unawaited}/${name}/${microtaskCount}/`;
      let work: Promise<unknown> | undefined;
      const startWork = async (tx: Transaction) => {
        tx.put(`${prefix}first`, "");
        work = Promise.resolve(step(tx)).then(() => tx.put(`${prefix}second`, "")).catch(() => {});
        for (let count = 0; count < microtaskCount; count++) await undefined;
      };
      const update = client.update((tx) => (microtaskCount % 3 === 2 ? tx.nest(startWork) : startWork(tx)));
      const code = await update.then(() => undefined, (error) => error.code);
      await work;
      assert.deepEqual([code, await listNames(prefix)], code ? ["transaction_done", []] : [undefined, ["first", "second"]], prefix);
    }
  }
});

test("forEach with an async callback commits nothing, even if its reads are cached", async () => {
  await client.update((tx) => tx.put("cached", ""));
  const putLater = async (tx: Transaction, key: string) => {
    await tx.getMany(["cached"]);
    await sleep(20);
    assert.throws(() => tx.put(key, ""), { code: "transaction_done" });
  };
  const update = client.update(async (tx) => {
    tx.put("{forEach}/first", "");
    ["{forEach}/second", "{forEach}/third"].forEach((key) => putLater(tx, key));
  });
  await assert.rejects(update, { code: "transaction_done", message: /await/ });
  assert.deepEqual(await listNames("{forEach}/"), []);
});

test("a function may catch the error of Promise.all and commit", async () => {
  await client.update(async (tx) => {
    tx.delete("{caught}/key");
    const readTwice = async () => [await tx.getCounter("a", "count"), await tx.get("absent")];
    await assert.rejects(Promise.all([tx.get("{caught}/key"), readTwice()]), { code: "not_found" });
    tx.put("{caught}/key", "");
  });
  assert.deepEqual(await listNames("{caught}/"), ["key"]);
});

test("the timeout and the signal end a function that never settles", { timeout: 60_000 }, async () => {
  const timeout = { code: "timeout", message: /after 50 ms/ };
  let leaked: Transaction | undefined;
  const putAndHang = (tx: Transaction) => new Promise(() => (leaked = tx).put("{hang}/key", ""));
  await assert.rejects(client.update(putAndHang, { timeoutMs: 50 }), timeout);
  assert.throws(() => leaked!.put("{hang}/late", ""), { code: "transaction_done" });
  await assert.rejects(client.update((tx) => tx.nest(putAndHang), { signal: AbortSignal.timeout(50) }), { code: "aborted" });
  await assert.rejects(client.view((tx) => tx.getMany(["a"]).then(() => new Promise(() => {})), { timeoutMs: 50 }), timeout);
  const readForever = async (tx: Transaction) => {
    for (tx.put("{hang}/key", ""); ; ) await tx.get("{hang}/key");
  };
  await assert.rejects(client.update(readForever, { timeoutMs: 50 }), timeout);
  assert.deepEqual(await listNames("{hang}/"), []);
});

test("a transaction reads its references in the order that it commits", async () => {
  const [first, second] = [{ label: "stop", key: "a" }, { label: "stop", key: "b" }];
  await client.update((tx) => tx.put("route", "", [first, second]));
  const ownRead = await client.update((tx) => (tx.removeRef("route", first), tx.addRef("route", first), tx.get("route")));
  assert.deepEqual([ownRead.refs, (await getObject("route")).refs], [[second, first], [second, first]]);
});

test("a value that cannot be encoded prevents the commit, even if its error is caught", async () => {
  const circular: unknown[] = [];
  circular.push(circular);
  const writes = [circular, { weight: NaN }, new Map([[1, 2]]), undefined].map((value) => (tx: Transaction) => tx.putJson("value", value));
  for (const write of [...writes, (tx: Transaction) => tx.put("value", "a\ud83d")]) {
    await assert.rejects(client.update((tx) => (tx.put("{encoding}/key", ""), assert.throws(() => write(tx)))), { code: "invalid" });
  }
  assert.deepEqual(await listNames("{encoding}/"), []);
});

test("modifyJson keeps all that it does not change", async () => {
  const refs = [{ label: "truck", key: "truck/1" }];
  const kept = String.raw`"id":340123450000000017,"9":{"price":1.10,"huge":1e999},"__proto__":["\ud83d\"]\u00e9",-0.0,{}]`;
  const cases: [original: string, modify: (value: any) => unknown, expected: string][] = [
    [` { ${kept}, "n": 1 } `, () => {}, ` { ${kept}, "n": 1 } `],
    [`{${kept},"n":1}`, (value) => void value.n++, `{${kept},"n":2}`],
    [`{${kept},"n":1}`, (value) => ({ ...structuredClone(value), n: undefined, next: value.id + 1n }), `{${kept},"next":340123450000000018}`],
    [`[{"x":1.0},0.12345678901234567890,{"x":1.00}]`, (list) => void list.shift(), `[0.12345678901234567890,{"x":1.00}]`],
    ["1", (count) => count + 1, "2"],
    [`["${"\\n".repeat(400_000)}"]`, (list) => [...list, 1], `["${"\\n".repeat(400_000)}",1]`],
  ];
  for (const [original, modify, expected] of cases) {
    await client.update((tx) => tx.put("document", original, refs));
    await client.update((tx) => tx.modifyJson("document", modify));
    const object = await getObject("document");
    assert.deepEqual([object.text(), object.refs], [expected, refs]);
  }
});

test("concurrent modifyJson calls all apply, and an accidental result is refused", async () => {
  await client.update((tx) => tx.putJson("tally", { count: 0, inner: {} }));
  await client.update((tx) => Promise.all([1, 2, 3].map(() => tx.modifyJson<{ count: number }>("tally", (value) => void value.count++))));
  for (const modify of [(value: any) => value.count++, (value: any) => value.inner, async () => {}]) {
    await assert.rejects(client.update((tx) => tx.modifyJson("tally", modify)), { code: "invalid" });
  }
  await assert.rejects(client.update((tx) => tx.modifyJson("absent", () => {})), { code: "not_found" });
  assert.equal((await getObject("tally")).text(), `{"count":3,"inner":{}}`);
});
