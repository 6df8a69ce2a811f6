import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { getThrottleDelayMs, openSocket } from "../dist/socket.browser.js";
import { TestCluster } from "./cluster.js";

test("the browser build connects although failed sockets delay each new one beyond pingTimeoutMs", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  context.after(() => cluster.stop());
  // The first 16 sockets fail. Each later one opens after 3 s, as in Chromium.
  const program = `import { Client } from "@dalmoor-freight/qgraph";
    let socketCount = 0;
    globalThis.WebSocket = class extends WebSocket {
      constructor(url) {
        super(++socketCount <= 16 ? url.replace("/v1/session", "/v1/absent") : url);
      }
      set onopen(listener) {
        super.onopen = () => setTimeout(listener, 3000);
      }
    };
    const connect = () => Client.connect({ urls: ${JSON.stringify(cluster.listUrls())} })
      .then((client) => (client.close(), "connected"), (error) => error.message);
    while (socketCount < 16) await connect();
    console.log(await connect());`;
  const flags = ["--conditions=browser", "--experimental-websocket", "--no-warnings", "--input-type=module"];
  assert.equal(execFileSync("node", [...flags, "--eval", program], { encoding: "utf8", timeout: 120_000 }), "connected\n");
});

test("the handshake's extra time doubles with each unopened socket", (context) => {
  const { WebSocket } = globalThis;
  context.after(() => Object.assign(globalThis, { WebSocket }));
  Object.assign(globalThis, { WebSocket: EventTarget });
  const delaysMs = Array.from({ length: 18 }, () => (openSocket("ws://unused", undefined, undefined), getThrottleDelayMs()));
  assert.deepEqual(delaysMs.slice(6), [0, 20, 40, 79, 157, 313, 625, 1250, 2500, 5000, 5000, 5000]);
});
