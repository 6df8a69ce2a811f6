import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { TestCluster } from "./cluster.js";

test("the browser build connects although a secure socket fails until an HTTPS request has reached its server", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  context.after(() => cluster.stop());
  // Imitates how Chromium treats a server that requests a client certificate, over plain connections.
  const program = `import { Client } from "@dalmoor-freight/qgraph";
    const fetchedHosts = new Set();
    const plainFetch = fetch;
    globalThis.fetch = async (url, options) => {
      const response = await plainFetch(url.replace("https:", "http:"), options);
      fetchedHosts.add(new URL(url).host);
      return response;
    };
    globalThis.WebSocket = class extends WebSocket {
      constructor(url) {
        const plainUrl = url.replace("wss:", "ws:");
        super(fetchedHosts.has(new URL(url).host) ? plainUrl : plainUrl.replace("/v1/session", "/v1/absent"));
      }
    };
    const client = await Client.connect({ urls: ${JSON.stringify(cluster.listUrls("https"))} });
    await client.update((tx) => tx.put("key", "committed"));
    console.log((await client.view((tx) => tx.get("key"))).text());
    client.close();`;
  const flags = ["--conditions=browser", "--experimental-websocket", "--no-warnings", "--input-type=module"];
  assert.equal(execFileSync("node", [...flags, "--eval", program], { encoding: "utf8", timeout: 120_000 }), "committed\n");
});
