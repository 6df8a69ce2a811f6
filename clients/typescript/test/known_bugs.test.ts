import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { Client } from "@dalmoor-freight/qgraph";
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
    const source = `import { Client } from "@dalmoor-freight/qgraph";
      const connect = () => Client.connect({ urls: ${JSON.stringify(cluster.listUrls())} });
      ${program}
      console.log(await update.then(() => "committed", (error) => error.code));
      client.close();`;
    const { stdout } = await promisify(execFile)("node", [...flags, "--input-type=module", "--eval", source], { timeout: 120_000 });
    assert.notEqual(stdout, "committed\n", "the bug is fixed; make this an ordinary test");
    assert.equal(stdout, `${errorCode}\n`);
  });
}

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

// With a data property in place of the getter, the update throws "invalid".
test("expected to fail: an update does not commit without the writes of a promise behind a getter", async () => {
  const client = await Client.connect({ urls: cluster.listUrls() });
  const runUpdate = (wrap: (write: Promise<void>) => object) =>
    client.update(async (tx) => {
      tx.put("getter/first", "");
      return wrap(setTimeout(10).then(() => tx.put("getter/second", "")).catch(() => {}));
    });
  try {
    await assert.rejects(runUpdate((write) => ({ write })), { code: "invalid" });
    await assert.doesNotReject(runUpdate((write) => ({ get write() { return write; } })), "the bug is fixed; make this an ordinary test");
    const objects = await client.view((tx) => tx.getMany(["getter/first", "getter/second"]));
    assert.deepEqual(objects.map((object) => object.exists), [true, false]);
  } finally {
    client.close();
  }
});
