import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Client, type Conflict, type GraphObject, type Stats, type Transaction } from "@dalmoor-freight/qgraph";
import { TestCluster, waitUntil } from "./cluster.js";

let cluster: TestCluster;
let client: Client;
let other: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "3", "--fault-tolerance", "1");
  [client, other] = await Promise.all([Client.connect({ urls: cluster.listUrls() }), Client.connect({ urls: cluster.listUrls().reverse() })]);
});

after(async () => {
  client?.close();
  other?.close();
  await cluster.stop();
});

const listKeys = (objects: GraphObject[]) => objects.map((object) => object.key);
const increment = async (tx: Transaction, key: string) => tx.putJson(key, (await tx.getJson<number>(key)) + 1);

test("values and references round-trip, and a transaction reads its own writes", async () => {
  const refs = [{ label: "", key: "b" }, { label: "né", key: "😀" }];
  await client.update(async (tx) => {
    tx.put("text/é", "\ufeffhé", refs);
    tx.put("bytes", new Uint8Array([0, 255]));
    tx.put("gone", "x");
    tx.delete("gone");
    assert.deepEqual((await tx.get("text/é")).refs, refs);
  });
  const [text, bytes, gone] = await other.view((tx) => tx.getMany(["text/é", "bytes", "gone"]));
  assert.deepEqual([text.text(), text.refs, bytes.value, gone.exists], ["\ufeffhé", refs, new Uint8Array([0, 255]), false]);
  await assert.rejects(other.view((tx) => tx.get("gone")), { code: "not_found" });
});

test("a cached read needs no request, and is never returned stale", async () => {
  await client.update((tx) => tx.putJson("cached", 0));
  let stats: Stats | undefined;
  const cached = await client.view((tx) => tx.get("cached"), { onStats: (result) => (stats = result) });
  assert.deepEqual([stats?.cacheHits, stats?.cacheMisses], [1, 0]);
  cached.value.fill(0x39); // the caller owns its copy
  assert.equal(await client.view((tx) => tx.getJson("cached")), 0);
  for (let expected = 1; expected <= 50; expected++) {
    await other.update((tx) => increment(tx, "cached"));
    // An error that was computed from a stale copy must not reach the caller either.
    await client.view(async (tx) => assert.equal(await tx.getJson("cached"), expected));
  }
});

test("concurrent increments from two clients are all applied", async () => {
  await client.update((tx) => tx.putJson("hot", 0));
  await Promise.all(Array.from({ length: 200 }, (_, index) => (index % 2 ? client : other).update((tx) => increment(tx, "hot"), { timeoutMs: 60_000 })));
  assert.equal(await client.view((tx) => tx.getJson("hot")), 200);
});

test("counters keep their bounds", async () => {
  await client.update((tx) => (tx.put("depot", ""), tx.add("depot", "free", 10)));
  const results = await Promise.allSettled(Array.from({ length: 15 }, () => other.update((tx) => tx.add("depot", "free", -1, { min: 0 }))));
  assert.deepEqual(results.flatMap((result) => (result.status === "rejected" ? [result.reason.code] : [])), Array(5).fill("bound"));
  await assert.rejects(client.update((tx) => (tx.add("depot", "free", -1, { min: 0 }), tx.add("depot", "free", 5))), { code: "bound" });
  await assert.rejects(client.update((tx) => tx.add("depot", "free", -1, { min: 0 })), { name: "BoundError", key: "depot", counter: "free" });
  await assert.rejects(client.update((tx) => tx.add("absent", "free", 1)), { code: "not_found" });
  assert.equal(await client.update((tx) => (tx.add("depot", "free", 2n ** 62n), tx.getCounter("depot", "free"))), 2n ** 62n);
});

test("scan pages in the servers' order, merges own writes and sees no phantoms", async () => {
  const keys = ["{s}/a", "{s}/b", "{s}/\uff5e", "{s}/😀"];
  await client.update((tx) => [keys[0]!, keys[2]!, "{s}/deleted", "{s}0"].forEach((key) => tx.put(key, "")));
  await client.update(async (tx) => {
    [keys[3]!, keys[1]!].forEach((key) => tx.put(key, ""));
    tx.delete("{s}/deleted");
    assert.deepEqual(listKeys(await tx.scan("{s}/")), keys);
  });
  assert.deepEqual(listKeys(await other.view((tx) => tx.scan("{s}/", { after: keys[0], limit: 2 }))), keys.slice(1, 3));
  const append = async (tx: Transaction) => tx.put(`{p}/${(await tx.scan("{p}/")).length}/${Math.random()}`, "");
  await Promise.all(Array.from({ length: 8 }, (_, index) => (index % 2 ? client : other).update(append)));
  assert.equal(listKeys(await client.view((tx) => tx.scan("{p}/"))).map((key) => key.split("/")[1]).join(""), "01234567");
});

test("traverse follows labels, cycles and edited references", async () => {
  await client.update((tx) => {
    tx.put("g/1", "", [{ label: "next", key: "g/2" }, { label: "other", key: "g/9" }]);
    tx.put("g/2", "", [{ label: "next", key: "g/1" }]);
  });
  const reached = await other.update((tx) => (tx.addRef("g/2", { label: "next", key: "g/3" }), tx.traverse(["g/1"], { labels: ["next"], depth: 5 })));
  assert.deepEqual(reached.map((object) => [object.key, object.exists]), [["g/1", true], ["g/2", true], ["g/3", false]]);
  await other.update((tx) => tx.removeRef("g/1", { label: "other", key: "g/9" }));
  assert.deepEqual(listKeys(await client.view((tx) => tx.traverse(["g/1"], { depth: 2 }))), ["g/1", "g/2", "g/3"]);
});

test("patchJson keeps references and digits, and writes nothing if it fails", async () => {
  const refs = [{ label: "next", key: "other" }];
  await client.update((tx) => tx.put("patched", `{"price":1.10,"list":[]}`, refs));
  await client.update(async (tx) => {
    await assert.rejects(tx.patchJson("patched", [{ op: "remove", path: "/price" }, { op: "test", path: "/list", value: 1 }]), { code: "patch_failed" });
    await assert.rejects(tx.patchJson("absent", []), { code: "not_found" });
    await Promise.all([1n << 60n, 2].map((value) => tx.patchJson("patched", [{ op: "add", path: "/list/-", value }])));
  });
  await assert.rejects(client.update((tx) => tx.patchJson("patched", "{}").catch(() => tx.delete("patched"))), { code: "invalid" });
  const object = await other.view((tx) => tx.get("patched"));
  assert.deepEqual([object.text(), object.refs], [`{"price":1.10,"list":[1152921504606846976,2]}`, refs]);
});

test("errors and limits prevent the commit", async () => {
  const own = new Error("the function's own");
  await assert.rejects(client.update((tx) => (tx.put("never", ""), Promise.reject(own))), own);
  await assert.rejects(client.update((tx) => (tx.put("never", ""), assert.throws(() => tx.put("large", new Uint8Array(1 << 20))))), { code: "too_large" });
  await assert.rejects(client.view((tx) => (tx as Transaction).put("never", "")), { code: "read_only" });
  await assert.rejects(client.update((tx) => tx.put("never", ""), { signal: AbortSignal.abort() }), { code: "aborted" });
  for (const key of ["", "\0system", "\ud800"]) await assert.rejects(client.view((tx) => tx.get(key)), { code: "invalid" });
  await assert.rejects(client.resolve("text"), { code: "invalid" });
  const finished = await client.update((tx) => tx);
  assert.throws(() => finished.put("never", ""), { code: "transaction_done" });
  await client.update(async (tx) => {
    await assert.rejects(tx.nest((nested) => (nested.put("never", ""), Promise.reject(own))), own);
    tx.put("outer", "");
  });
  assert.deepEqual((await other.view((tx) => tx.getMany(["never", "outer"]))).map((object) => object.exists), [false, true]);
});

test("reads larger than one request or response are split", async () => {
  const keys = Array.from({ length: 5000 }, (_, index) => `{wide}/${index}`);
  await client.update((tx) => keys.forEach((key, index) => tx.put(key, key.padEnd(index < 12 ? 1_000_000 : 0))), { timeoutMs: 60_000 });
  assert.deepEqual((await other.view((tx) => tx.getMany(keys))).map((object) => object.text().trim()), keys);
  assert.equal((await other.view((tx) => tx.scan("{wide}/"))).length, keys.length);
});

test("an idempotency key commits once, and is shared with the HTTP API", async () => {
  await client.update((tx) => tx.putJson("once", 0));
  await Promise.all([client, other, client].map((each) => each.update((tx) => increment(tx, "once"), { idempotencyKey: "first" })));
  const resolveKey = async (idempotencyKey: string) => (await fetch(`${cluster.listUrls()[0]}/v1/resolve`, { method: "POST", body: JSON.stringify({ idempotencyKey }) })).json();
  assert.deepEqual([await resolveKey("first"), await resolveKey("second")], [{ committed: true }, { committed: false }]);
  await assert.rejects(client.update((tx) => increment(tx, "once"), { idempotencyKey: "second" }), /cancelled/);
  assert.equal(await client.view((tx) => tx.getJson("once")), 1);
});

test("wait reruns the function after a change, or times out", async () => {
  const readSignal = (timeoutMs: number) => client.view(async (tx) => ((await tx.getMany(["signal"]))[0].exists ? "set" : tx.wait()), { timeoutMs });
  await assert.rejects(readSignal(100), { code: "timeout" });
  const waiting = readSignal(20_000);
  await other.update((tx) => tx.put("signal", ""));
  assert.equal(await waiting, "set");
});

test("the waiting consumers of a queue each take another entry", async () => {
  const keys = Array.from({ length: 60 }, (_, index) => `{jobs}/${100 + index}`);
  const consumers = keys.map((_, index) =>
    (index % 2 === 0 ? client : other).update(async (tx) => {
      const [first] = await tx.scan("{jobs}/", { limit: 1 });
      if (!first) return tx.wait();
      tx.delete(first.key);
      return first.key;
    }, { timeoutMs: 60_000 }),
  );
  await other.update((tx) => keys.forEach((key) => tx.put(key, "")));
  assert.deepEqual((await Promise.all(consumers)).sort(), keys);
});

test("a watch reports inserts and deletes under a prefix", async () => {
  await other.update((tx) => tx.put("{w}/1", "a"));
  const frames = [];
  for await (const frame of client.watch({ keys: ["w/absent"], prefixes: ["{w}/"] })) {
    frames.push(frame.objects.map((object) => [object.key, object.exists]));
    if (!frame.initial) break;
    await other.update((tx) => (tx.delete("{w}/1"), tx.put("{w}/2", "b")));
  }
  assert.deepEqual(frames, [[["w/absent", false], ["{w}/1", true]], [["{w}/1", false], ["{w}/2", true]]]);
});

test("a move keeps the version and reruns no transaction", async () => {
  await other.update((tx) => tx.put("moved", "a"));
  const { version } = await client.view((tx) => tx.get("moved"));
  for (const group of ["north", "south", "east", "west"]) {
    let runCount = 0;
    await client.update(async (tx) => {
      runCount++;
      assert.equal((await tx.get("moved")).version, version);
      await other.update((moving) => moving.setGroup("moved", group));
      tx.add("moved", "trips", 1);
    });
    assert.equal(runCount, 1);
  }
  assert.equal(await other.view((tx) => tx.getCounter("moved", "trips")), 4n);
  await assert.rejects(client.update((tx) => tx.setGroup("never", "north")), { code: "not_found" });
});

test("wait ignores a move, and sees the next write", async () => {
  await other.update((tx) => tx.put("moving signal", ""));
  let runCount = 0;
  const waiting = client.view(async (tx) => (runCount++, (await tx.get("moving signal")).text() || tx.wait()));
  for (const group of ["north", "south", "east"]) await other.update((tx) => tx.setGroup("moving signal", group));
  await other.update((tx) => tx.put("moving signal", "set"));
  assert.deepEqual([await waiting, runCount], ["set", 2]);
});

test("a watch follows moves and fills the cache", async () => {
  const groups = ["north", "south", "east", "west"];
  await other.update((tx) => tx.putJson("watched truck", 0));
  let frameCount = 0;
  for await (const frame of client.watch({ keys: ["watched truck"] })) {
    assert.equal(frame.objects[0]!.json(), frameCount++);
    let stats: Stats | undefined;
    await client.view((tx) => tx.get("watched truck"), { onStats: (result) => (stats = result) });
    assert.deepEqual([stats?.attempts, stats?.cacheMisses], [1, 0]);
    const group = groups.pop();
    if (!group) break;
    await other.update((tx) => tx.setGroup("watched truck", group));
    await other.update((tx) => increment(tx, "watched truck"));
  }
});

test("the packed client runs its example outside the checkout", () => {
  const project = join(cluster.directory, "project");
  mkdirSync(project);
  const archive = execFileSync("npm", ["pack", "--silent", "--pack-destination", project], { encoding: "utf8" }).trim();
  execFileSync("npm", ["install", "--prefix", project, "--no-audit", "--no-fund", "--prefer-offline", join(project, archive)]);
  execFileSync("cp", [join(project, "node_modules/@dalmoor-freight/qgraph/example/reassign.mjs"), project]);
  assert.match(execFileSync("node", ["reassign.mjs", cluster.listUrls()[0]!], { cwd: project, encoding: "utf8" }), /is on example\/truck\/2/);
});

test("a view fetches changes that exceed one response", async () => {
  const keys = Array.from({ length: 12 }, (_, index) => `large/${index}`);
  const writeAll = (generation: number) => other.update((tx) => keys.forEach((key) => tx.put(key, new Uint8Array(1_000_000).fill(generation))));
  await writeAll(0);
  let runCount = 0;
  const objects = await client.view(async (tx) => {
    const read = await tx.getMany(keys);
    if (++runCount <= 2) await writeAll(runCount);
    return read;
  });
  assert.deepEqual([runCount, objects.map((object) => object.value.at(-1))], [2, keys.map(() => 1)]);
});

test("concurrent reads of a view that leave its refreshed set are validated", async () => {
  const writeAll = (generation: number) =>
    other.update((tx) => ["pointer", "target/0", "target/1", "{pages}/0/a", "{pages}/1/a"].forEach((key) => tx.putJson(key, generation)));
  await writeAll(0);
  let runCount = 0;
  const values = await client.view(async (tx) => {
    const pointer = await tx.getJson<number>("pointer");
    if (++runCount <= 2) await writeAll(runCount);
    const [target, [entry]] = await Promise.all([tx.getJson<number>(`target/${pointer % 2}`), tx.scan(`{pages}/${pointer % 2}/`)]);
    return [pointer, target, entry!.json<number>()];
  });
  assert.deepEqual([runCount, values], [3, [2, 2, 2]]);
});

test("members of a batch get their own outcomes while others fail or are aborted", async () => {
  await client.update((tx) => tx.putJson("batch/hot", 0));
  const runMember = async (index: number): Promise<boolean> => {
    const controller = new AbortController();
    let runCount = 0;
    const body = async (tx: Transaction) => {
      await increment(tx, "batch/hot");
      tx.put(`batch/${index}`, "");
      if (index % 17 === 0) tx.add(`batch/${index}`, "n", 1, { max: 0 });
      // The abort comes during the turn, or while the batch commits.
      if (++runCount > 1 && index % 7 === 0) (index % 2 === 0 ? queueMicrotask : setImmediate)(() => controller.abort());
    };
    try {
      await client.update(body, { signal: controller.signal, timeoutMs: 60_000 });
      return true;
    } catch (error) {
      const { attempt, code } = error as { attempt?: string; code?: string };
      if (attempt) return other.resolve(attempt);
      assert.ok((code === "bound" && index % 17 === 0) || (code === "aborted" && index % 7 === 0), `${index}: ${error}`);
      return false;
    }
  };
  const outcomes: boolean[] = [];
  while (outcomes.length < 200) outcomes.push(...(await Promise.all(Array.from({ length: 10 }, (_, offset) => runMember(outcomes.length + offset)))));
  const markers = await other.view((tx) => tx.getMany(outcomes.map((_, index) => `batch/${index}`)));
  assert.deepEqual(markers.map((marker) => marker.exists), outcomes);
  assert.equal(await other.view((tx) => tx.getJson("batch/hot")), outcomes.filter(Boolean).length);
});

test("a burst runs within the granted limit, and background transactions take none of its slots", async (context) => {
  const limited = await Client.connect({ urls: cluster.listUrls(), timeoutMs: Infinity });
  context.after(() => limited.close());
  // Without responses the limit grows with time, so the clock stands still until the burst has started.
  const nowMs = performance.now();
  const clock = context.mock.method(performance, "now", () => nowMs);
  let finishBackground = () => {};
  const finished = new Promise<void>((resolve) => (finishBackground = resolve));
  const writeLater = (index: number) => async (tx: Transaction) => finished.then(() => tx.putJson(`background/${index}`, index));
  const background = Array.from({ length: 200 }, (_, index) => limited.update(writeLater(index), { background: true }));
  let startedCount = 0;
  const burst = Array.from({ length: 1000 }, (_, index) => limited.update((tx) => tx.putJson(`burst/${index}`, startedCount++)));
  for (let turn = 0; turn < 100; turn++) await Promise.resolve(); // no timer fires and no response arrives
  const initialCount = startedCount;
  clock.mock.restore();
  await Promise.all(burst);
  finishBackground();
  await Promise.all(background);
  assert.equal(await limited.view((tx) => tx.getJson("background/199"), { background: true }), 199);
  assert.equal(initialCount, 64);
});

test("onStats names the keys that caused reruns and waits", async () => {
  await client.update((tx) => tx.put("contended", "0"));
  const conflicts: Conflict[] = [];
  const increment = async (tx: Transaction) => tx.put("contended", String(Number((await tx.get("contended")).text()) + 1));
  await waitUntil(async () => {
    await Promise.all(Array.from({ length: 16 }, () => client.update(increment, { onStats: (stats) => conflicts.push(...stats.conflicts) })));
    return conflicts.some(({ key, reason, waitMs }) => key === "contended" && reason === "queued" && waitMs > 0);
  });
  assert.ok(conflicts.some(({ key, reason }) => key === "contended" && (reason === "stale" || reason === "locked")), JSON.stringify(conflicts));
});

test("an earlier member of a batch hides no overflow of a transaction's deltas", async () => {
  const maxInt64 = 2n ** 63n - 1n;
  await client.update((tx) => tx.putJson("overflowing", 0));
  const addOrSubtract = async (index: number) => {
    let subtractionCount = 0;
    const update = client.update(async (tx) => {
      const count = await tx.getJson<number>("overflowing");
      tx.putJson("overflowing", count + 1);
      subtractionCount = (count % 2) * (index % 3 === 0 ? 2 : 1);
      if (subtractionCount === 0) tx.add("overflowing", "n", maxInt64);
      for (let remaining = subtractionCount; remaining > 0; remaining--) tx.add("overflowing", "n", -maxInt64);
    });
    const outcome = await update.then(() => "committed", (error) => error.code);
    assert.equal(outcome, subtractionCount === 2 ? "bound" : "committed");
  };
  for (let round = 0; round < 20; round++) await Promise.all(Array.from({ length: 8 }, (_, index) => addOrSubtract(index)));
});

test("updates that cannot share a batch run a few times each", async () => {
  const workerCount = 64, updateCount = 4;
  let runCount = 0;
  const appendEntries = async (worker: number) => {
    for (let index = 0; index < updateCount; index++) {
      await client.update(async (tx) => {
        runCount++;
        const previous = await tx.get((await tx.get("log-head")).text());
        tx.put(`log/${worker}/${index}`, `${previous.version}`);
        tx.put("log-head", `log/${worker}/${index}`);
      });
    }
  };
  await client.update((tx) => { tx.put("log-head", "log/first"); tx.put("log/first", ""); });
  await Promise.all(Array.from({ length: workerCount }, (_, worker) => appendEntries(worker)));
  assert.ok(runCount < 12 * workerCount * updateCount, `${runCount} runs for ${workerCount * updateCount} commits`);
});

test("a write has one version, also for the members of its batch", async () => {
  await client.update((tx) => tx.put("versioned", "0"));
  const versionByText = new Map<string, bigint>();
  for (let limit = 3; limit <= 90; limit += 3) {
    const incrementToLimit = async (index: number) => {
      const { object, version } = await client.update(async (tx) => {
        const object = await tx.get("versioned");
        if (object.json<number>() < limit) tx.putJson("versioned", object.json<number>() + 1);
        return { object, version: index % 2 === 0 ? object.version : undefined };
      });
      const actual = version ?? object.version;
      assert.equal(actual, versionByText.get(object.text()) ?? actual, `the version of write ${object.text()}`);
      versionByText.set(object.text(), actual);
    };
    await Promise.all(Array.from({ length: 8 }, (_, index) => incrementToLimit(index)));
  }
});
