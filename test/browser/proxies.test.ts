// IDLE_SECONDS=600 runs the long version, with the proxies' timeouts as supplied.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:http2";
import type { AddressInfo } from "node:net";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";
import type { Browser } from "playwright-core";
import { TestCluster, waitUntil } from "../../clients/typescript/test/cluster.js";
import { launchBrowser, openWindow } from "../../examples/dispatch-board/test/browser.js";
import { startProxy } from "./proxy.js";

const idleSeconds = Number(process.env.IDLE_SECONDS ?? 35);
const [proxyTimeoutSeconds, tokenLifetimeSeconds] = idleSeconds > 130 ? [65, 120] : [20, 20];

const script = buildSync({ entryPoints: [fileURLToPath(new URL("watch_page.ts", import.meta.url))], bundle: true, format: "esm", write: false }).outputFiles[0]!.text;
const pageServer = createServer((request, response) => {
  const isScript = request.url === "/page.js";
  response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html").end(isScript ? script : '<script type="module" src="page.js"></script>');
});
let pageOrigin: string;
let cluster: TestCluster;
let browser: Browser;

/** Returns the objects' values of each gRPC response that has objects, and "ended" once the stream has. */
function watchWithGrpc(context: TestContext, url: string, key: string, token: string): string[] {
  const session = connect(url, { ca: cluster.readCertificateFile("ca.pem") });
  context.after(() => session.destroy());
  const headers = { ":method": "POST", ":path": "/qgraph.v1.GraphService/Watch", "content-type": "application/grpc+json", te: "trailers" };
  const stream = session.request({ ...headers, authorization: `Bearer ${token}` });
  const request = Buffer.from(JSON.stringify({ keys: [key] }));
  stream.end(Buffer.concat([Buffer.from([0, 0, 0, 0, request.length]), request]));
  const values: string[] = [];
  let rest = Buffer.alloc(0);
  stream.on("data", (data: Buffer) => {
    for (rest = Buffer.concat([rest, data]); rest.length >= 5 && rest.length >= 5 + rest.readUInt32BE(1); ) {
      const end = 5 + rest.readUInt32BE(1);
      values.push(...JSON.parse(rest.toString("utf8", 5, end)).objects.map((object: { value: string }) => object.value));
      rest = rest.subarray(end);
    }
  });
  for (const emitter of [session, stream]) emitter.on("error", (error) => values.push(String(error)));
  stream.on("close", () => values.push("ended"));
  return values;
}

describe(`watches stay current for ${idleSeconds} idle seconds`, { concurrency: true }, () => {
  before(async () => {
    await once(pageServer.listen(0, "127.0.0.1"), "listening");
    pageOrigin = `http://127.0.0.1:${(pageServer.address() as AddressInfo).port}`;
    cluster = await TestCluster.start("dev", "--servers", "3", "--fault-tolerance", "1", "--tls", `--server-flag=--allow-origin=${pageOrigin}`);
    browser = await launchBrowser();
  });

  after(async () => {
    pageServer.close();
    await browser?.close();
    await cluster?.stop();
  });

  for (const program of ["nginx", "haproxy"] as const) {
    test(`through ${program}`, async (context) => {
      const proxy = await startProxy(program, cluster, proxyTimeoutSeconds);
      context.after(() => proxy.stop());
      const [key, token] = [`truck/${program}`, cluster.runCerts("token", "board", "--write", "truck/", "--monitor")];
      const page = await openWindow(browser, pageOrigin, { ignoreHTTPSErrors: true });
      const putValue = async (value: string) => {
        const data = { operations: [{ put: { key, value } }] };
        assert.equal((await page.request.post(`${proxy.url}/v1/commit`, { headers: { Authorization: `Bearer ${token}` }, data })).status(), 200);
      };
      let issuedTokenCount = 0;
      await page.exposeFunction("issueShortToken", () => {
        issuedTokenCount++;
        return cluster.runCerts("token", "viewer", "--read", "truck/", "--lifetime", `${tokenLifetimeSeconds}s`);
      });

      await putValue("first");
      await page.evaluate(([url, key, token]) => startWatches(url!, key!, token!), [proxy.url, key, token]);
      const grpc = watchWithGrpc(context, proxy.url, key, token);
      const expectEvents = async (...expected: string[]) => {
        const getEvents = async () => ({ ...(await page.evaluate(() => events)), grpc });
        await waitUntil(async () => Object.values(await getEvents()).every((list) => list.length >= expected.length)).catch(() => {});
        assert.deepEqual(await getEvents(), { client: expected, eventSource: expected, jsonLines: expected, webSocket: expected, grpc: expected });
      };
      await expectEvents("first");
      await sleep(idleSeconds * 1000);
      await putValue("second");
      await expectEvents("first", "second");
      assert.ok(issuedTokenCount > idleSeconds / tokenLifetimeSeconds, `the client asked for ${issuedTokenCount} tokens`);
      context.diagnostic(`${program}: the client asked for ${issuedTokenCount} tokens`);

      // The status page works through the proxy too, whose host it must see as its own origin.
      await page.goto(`${proxy.url}/#key=${key}`);
      await page.fill("#token", token);
      await page.press("#token", "Enter");
      await page.waitForSelector("#object pre >> text=second");
      await waitUntil(() => proxy.readLog().includes('"GET /v1/watch"'));
      assert.ok(!proxy.readLog().includes(token), "the proxy's log has the token");
    });
  }
});
