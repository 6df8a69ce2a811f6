import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { TestCluster } from "./cluster.js";

const browserFlags = ["--conditions=browser", "--experimental-websocket"];
let cluster: TestCluster;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
});

after(() => cluster.stop());

/** Adds a test of program, which defines client and the promise update. That should commit, but a known bug fails it with errorCode. */
function expectFailure(name: string, errorCode: string, flags: string[], program: string): void {
  test(`expected to fail: ${name}`, async () => {
    const source = `import { setTimeout as sleep } from "node:timers/promises";
      import { Client } from "@dalmoor-freight/qgraph";
      const connect = () => Client.connect({ urls: ${JSON.stringify(cluster.listUrls())} });
      ${program}
      console.log(await update.then(() => "committed", (error) => error.code));
      client.close();`;
    const { stdout } = await promisify(execFile)("node", [...flags, "--input-type=module", "--eval", source], { timeout: 120_000 });
    assert.notEqual(stdout, "committed\n", "the bug is fixed; make this an ordinary test");
    assert.equal(stdout, `${errorCode}\n`);
  });
}

expectFailure("a read and a put commit beside a nest that takes over 1 s after its change of the key", "invalid", [], `
  const client = await connect();
  const update = client.update((tx) => Promise.all([
    tx.nest((nested) => (nested.putJson("slow", 1), sleep(3000))),
    tx.getMany(["slow"]).then(() => tx.putJson("slow", 2)),
  ]));`);

expectFailure("modifyJson commits beside a nest that throws over 1 s after its change of the key", "invalid", [], `
  const client = await connect();
  const update = client.update((tx) => Promise.allSettled([
    tx.putJson("failing", 0),
    tx.nest((nested) => (nested.putJson("failing", 1), sleep(3000).then(() => Promise.reject(new Error("refused"))))),
    tx.modifyJson("failing", (count) => count + 1),
  ]));`);

expectFailure("a put commits after an addRef during a read that waits for a nest", "invalid", [], `
  const client = await connect();
  const update = client.update(async (tx) => {
    await Promise.all([tx.nest((nested) => nested.putJson("edited", 1)), tx.getMany(["edited"]), tx.addRef("edited", { label: "driver", key: "driver" })]);
    tx.putJson("edited", 2);
  });`);

expectFailure("a put commits after a read that precedes a queued nest's change of the key", "invalid", [], `
  const client = await connect();
  const update = client.update(async (tx) => {
    await Promise.all([tx.nest(() => {}), tx.nest((nested) => nested.putJson("queued", 1)), tx.getMany(["queued"])]);
    tx.putJson("queued", 2);
  });`);

expectFailure("a nest's put commits after its own read, although an outer read has preceded a queued nest", "invalid", [], `
  const client = await connect();
  const update = client.update((tx) => (tx.putJson("loop", 0), Promise.all([0, 1, 2].map(async () => {
    for (let round = 0; round < 2; round++) {
      await tx.get("loop");
      await tx.nest(async (nested) => nested.putJson("loop", (await nested.getJson("loop")) + 1));
    }
  }))));`);

expectFailure("a put commits after a count that has missed another task's nest", "invalid", [], `
  const client = await connect();
  const update = client.update((tx) => Promise.all([
    tx.nest((nested) => nested.putJson("user/first", 1)),
    tx.count({ prefix: "user/" }),
  ]).then(() => tx.putJson("user/first", 2)));`);

expectFailure("in a browser, a nest without an argument commits a put after an earlier one has only read the key", "invalid", browserFlags, `
  const client = await connect();
  const update = client.update((tx) => Promise.all([false, true].map((shouldPut) => tx.nest(async () => {
    await sleep(1);
    await tx.getMany(["conditional"]);
    if (shouldPut) tx.putJson("conditional", 1);
  }))));`);

expectFailure("in a browser, a read may outlast a concurrent nest whose function has no argument", "transaction_done", browserFlags, `
  const client = await connect();
  const update = client.update((tx) => {
    const delay = sleep(1);
    return Promise.all([delay.then(() => tx.getMany(["uncached"])), tx.nest(() => delay)]);
  });`);

expectFailure("in a browser, a call waits for a socket that is delayed by 5 s after an outage", "unavailable", browserFlags, `
  const sockets = [];
  let delayMs = 0;
  globalThis.WebSocket = class extends WebSocket {
    constructor(url) {
      super(sockets.length < 16 ? url.replace("/v1/session", "/v1/absent") : url);
      sockets.push(this);
    }
    set onopen(listener) {
      super.onopen = () => setTimeout(listener, delayMs);
    }
  };
  while (sockets.length < 16) await connect().then((client) => client.close(), () => {});
  const client = await connect();
  delayMs = 5000;
  for (const socket of sockets.slice(16)) socket.close();
  const update = client.update((tx) => tx.getMany(["delayed"]).then(() => tx.put("delayed", "")));`);

// The update may keep both writes, or fail with invalid.
expectFailure("a put that relies on a scan keeps a nest's write, although other code has read the key since", "lost_write", [], `
  const client = await connect();
  const update = client.update(async (tx) => {
    let finishScan;
    const scanned = new Promise((resolve) => (finishScan = resolve));
    const nests = Promise.all([tx.nest(() => scanned), tx.nest((nested) => nested.putJson("{missed}/key", 1))]);
    const objects = await tx.scan("{missed}/");
    finishScan();
    await nests;
    await tx.get("{missed}/key");
    tx.putJson("{missed}/key", objects.length + 1);
    return tx.getJson("{missed}/key");
  }).then((count) => count === 2 || Promise.reject({ code: count === 1 ? "lost_write" : count }), (error) => error.code === "invalid" || Promise.reject(error));`);
