import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Frame, type WatchOptions } from "@dalmoor-freight/qgraph";
import { TestCluster, waitUntil } from "./cluster.js";

/** Returns a function that waits for the next frame, and returns its content as plain data. */
function openWatch(client: Client, options: WatchOptions) {
  const frames = client.watch({ intervalMs: 1, ...options })[Symbol.asyncIterator]();
  return async () => {
    const { objects, counters, members, removed } = (await frames.next()).value as Frame;
    const formatted = [...objects.map((object) => `${object.key}=${object.exists && object.text()}`), ...counters.map((each) => `${each.key}.${each.name}=${each.value}`)];
    return { members: members.join(" "), changes: formatted.join(" "), removed: removed.join(" ") };
  };
}

test("live queries", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "3", "--fault-tolerance", "1");
  context.after(() => cluster.stop());
  let sessionServerUrl = "";
  const client = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 30_000, onConnectionChange: (url) => (sessionServerUrl = url ?? sessionServerUrl) });
  context.after(() => client.close());

  await context.test("bad options are refused", () => {
    const traversal = { roots: ["a"] };
    for (const options of [{}, { keys: ["a"], traversal }, { traversal: { roots: [] } }, { traversal: { ...traversal, depth: -1 } }, { traversal, counters: [""] }]) {
      assert.throws(() => client.watch(options), { code: "invalid" }, JSON.stringify(options));
    }
  });

  await context.test("the first objects of an index stay in order", async () => {
    await client.createIndex({ name: "due", prefix: "load/", fields: ["due"] });
    await client.update((tx) => [1, 2, 3].forEach((due) => tx.putJson(`load/${due}`, { due })));
    const readFrame = openWatch(client, { query: { index: "due", reverse: true, limit: 2 } });
    assert.deepEqual(await readFrame(), { members: "load/3 load/2", changes: 'load/2={"due":2} load/3={"due":3}', removed: "" });
    await client.update((tx) => (tx.delete("load/2"), tx.putJson("load/3", { due: 0 })));
    assert.deepEqual(await readFrame(), { members: "load/1 load/3", changes: 'load/1={"due":1} load/3={"due":0}', removed: "load/2" });
    await client.dropIndex("due");
    await assert.rejects(readFrame(), { code: "invalid", message: /dropped/ });
  });

  await context.test("a traversal's members come and go, and a failover repeats nothing", async () => {
    await client.update((tx) => (tx.put("depot", "d", [{ label: "truck", key: "t1" }, { label: "owner", key: "o" }]), tx.put("t1", "1"), tx.put("t2", "2"), tx.add("t2", "kg", 5)));
    const readFrame = openWatch(client, { traversal: { roots: ["depot"], labels: ["truck"] }, counters: ["kg"] });
    assert.deepEqual(await readFrame(), { members: "depot t1", changes: "depot=d t1=1 depot.kg=0 t1.kg=0", removed: "" });
    await client.update((tx) => tx.put("depot", "d", [{ label: "truck", key: "t2" }]));
    assert.deepEqual(await readFrame(), { members: "depot t2", changes: "depot=d t2=2 t2.kg=5", removed: "t1" });
    cluster.signalServer(sessionServerUrl, "SIGKILL");
    await client.update((tx) => (tx.put("t1", "unwatched"), tx.add("t2", "kg", -7)));
    assert.deepEqual(await readFrame(), { members: "depot t2", changes: "t2.kg=-2", removed: "" });
  });

  await context.test("isCurrent stays false for the whole of an outage", async () => {
    const watchers = [{}, { counters: ["kg"] }].map((options) => {
      const history: boolean[] = [];
      const watcher = client.watch({ keys: ["depot"], ...options, onCurrentChange: (isCurrent) => history.push(isCurrent) });
      void (async () => {
        for await (const _ of watcher);
      })();
      return { watcher, history };
    });
    const expectCurrent = (isCurrent: boolean) => waitUntil(() => watchers.every(({ watcher }) => watcher.isCurrent === isCurrent), 60_000);
    await expectCurrent(true);
    const pausedUrl = (await cluster.listRunningUrls()).find((url) => url !== sessionServerUrl)!;
    cluster.signalServer(pausedUrl, "SIGSTOP");
    try {
      await expectCurrent(false);
      const changeCounts = watchers.map(({ history }) => history.length);
      await sleep(4000); // covers a reconnection, and the progress reports that follow it
      assert.deepEqual(watchers.map(({ history }) => history.length), changeCounts);
    } finally {
      cluster.signalServer(pausedUrl, "SIGCONT");
    }
    await expectCurrent(true);
  });
});
