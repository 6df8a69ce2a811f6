import assert from "node:assert/strict";
import { test } from "node:test";
import { TestCluster, waitUntil } from "../../../clients/typescript/test/cluster.js";
import { openWindow } from "./browser.js";
import { demo, dragShipment, openBoard, saveScreenshot, selectShipment, selectTruck, waitForMove } from "./demo.js";

test("a dragged load moves in both windows, also after both windows' servers are killed", async () => {
  const windows = await Promise.all([openBoard({ deviceScaleFactor: 1.5, viewport: { width: 1360, height: 1000 } }), openBoard()]);
  const [first, second] = windows;
  await dragShipment(first, 1, 202, windows);
  await dragShipment(second, 1, 101, windows);
  await dragShipment(first, 10, 303, windows);

  for (const page of windows) {
    const sessionServer = (await page.locator(".server:not(.down):has(.home)").getAttribute("data-server"))!;
    await page.click(`[data-server="${sessionServer}"] button`);
    for (const viewer of windows) await viewer.waitForSelector(`[data-server="${sessionServer}"].down`);
  }
  assert.equal(await first.locator(".server.down").count(), 2);
  await dragShipment(first, 4, 301, windows);
  await dragShipment(second, 20, 104, windows);

  // A move without a mouse drag, and one that the transaction refuses.
  await first.press(selectShipment(13), "Enter");
  await first.click(`${selectTruck(102)} button`);
  await waitForMove(13, 102, windows);
  await dragShipment(first, 16, 303, windows); // a refusal names the free capacity only if the window shows that it is too low
  await first.dragAndDrop(selectShipment(15), `${selectTruck(303)} h3`);
  await first.waitForSelector(".activity.refused >> text=/Truck 303 has .* free/");
  await first.waitForFunction(() => document.getAnimations().length === 0 && !document.querySelector("[aria-busy=true]"));
  await waitUntil(async () => (await first.innerText("main")) === (await second.innerText("main")));
  await first.click(".notice button");
  await first.fill("[type=search]", "truck 102");
  await first.waitForSelector(".result >> text=DF-4113");
  await saveScreenshot(first, "board", { fullPage: true });

  const status = await openWindow(demo.browser, (await first.getAttribute("aside a", "href"))!);
  await status.waitForSelector("#summary >> text=5 of 7");
  await status.fill("#key", "board/shipment/13");
  await status.press("#key", "Enter");
  await status.click("#object a >> text=board/truck/102");
  await status.waitForSelector("#object pre >> text=Truck 102");
});

test("a page of another origin cannot use the local API", async () => {
  const [allowedUrl, targetUrl] = await demo.cluster.listRunningUrls();
  const page = await openWindow(demo.browser, `${allowedUrl}/healthz`); // another port is another origin
  const commit = JSON.stringify({ operations: [{ put: { key: "forged" } }] });
  const socketEvent = await page.evaluate(
    async ([url, boardUrl, body]) => {
      await fetch(`${url}/v1/commit`, { method: "POST", mode: "no-cors", body }).catch(() => {});
      for (let index = 1; index <= 7; index++) await fetch(`${boardUrl}demo/servers/s${index}/kill`, { method: "POST", mode: "no-cors" }).catch(() => {});
      const socket = new WebSocket(`${url!.replace("http", "ws")}/v1/session`);
      return (await new Promise<Event>((resolve) => (socket.onopen = socket.onerror = resolve))).type;
    },
    [targetUrl, demo.boardUrl, commit],
  );
  assert.equal(socketEvent, "error");

  const rebound = await openWindow(demo.browser, `${targetUrl!.replace("127.0.0.1", "rebound.test")}/`);
  assert.equal(await rebound.evaluate(async (body) => (await fetch("/v1/commit", { method: "POST", body })).status, commit), 403);
  const { objects } = await (await fetch(`${targetUrl}/v1/get`, { method: "POST", body: '{"keys": ["forged"]}' })).json();
  assert.equal(objects[0].exists, false);
});

test("the status page of a cluster with TLS shows only what a token allows", async (context) => {
  const secured = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0", "--tls");
  context.after(() => secured.stop());
  const page = await openWindow(demo.browser, `${secured.listUrls("https")[0]}/#key=note`, { ignoreHTTPSErrors: true });
  const signIn = async (...rights: string[]) => {
    await page.fill("#token", secured.runCerts("token", "viewer", ...rights));
    await Promise.all([page.waitForEvent("load"), page.press("#token", "Enter")]);
  };
  await page.waitForSelector("#error >> text=no credential");
  const markup = "<img src=x>";
  const headers = { Authorization: `Bearer ${secured.runCerts("token", "writer", "--write", "note")}` };
  await page.request.post(`${secured.listUrls("https")[0]}/v1/commit`, { headers, data: { operations: [{ put: { key: "note", value: markup } }] } });

  await signIn("--monitor");
  await page.waitForSelector("#summary >> text=1 of 1");
  await page.waitForSelector('#object >> text=may not read key "note"');
  await signIn("--read", "note");
  await page.waitForSelector("#error >> text=needs the monitor right");
  assert.equal(await page.innerText("#object pre"), markup);
});
