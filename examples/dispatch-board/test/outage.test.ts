import assert from "node:assert/strict";
import { test } from "node:test";
import type { WebSocketRoute } from "playwright-core";
import { waitUntil } from "../../../clients/typescript/test/cluster.js";
import { demo, dragShipment, moveByClicks, openBoard, phone, saveScreenshot, selectShipment, selectTruck } from "./demo.js";

test("a pending move stays listed through nine more, and its outcome is shown", async () => {
  const page = await openBoard();
  const signalServers = (signal: NodeJS.Signals) => demo.cluster.listUrls().forEach((url) => demo.cluster.signalServer(url, signal));
  const activity = page.locator("aside .activity", { hasText: "DF-4101 " });
  await page.click(selectShipment(1));
  signalServers("SIGSTOP");
  try {
    await page.dispatchEvent(`${selectTruck(202)} button`, "click"); // at once, while the connection is still open
    await page.waitForSelector("main.frozen"); // although every server's process is running
    await page.waitForSelector(".notice .pending");
    for (let shipment = 2; shipment <= 11; shipment++) await moveByClicks(page, shipment, 304);
    await page.waitForSelector("aside .activity.sent", { state: "detached" });
    assert.equal(await page.locator("aside .activity.refused", { hasText: "Not moved. Too many servers are down." }).count(), 9);
    assert.match(await activity.innerText(), /Not confirmed yet/);
  } finally {
    signalServers("SIGCONT");
  }
  const outcome = await page.locator(".notice .activity:not(.pending)", { hasText: "DF-4101 " }).innerText();
  assert.equal(await activity.innerText(), outcome);
  await page.waitForSelector(`main.live ${selectTruck(outcome.includes("Not moved") ? 101 : 202)} ${selectShipment(1)}`);
});

test("a board that is opened in an outage says so, and a reload keeps a pending move", async () => {
  const page = await openBoard();
  const signalServers = (signal: NodeJS.Signals) => demo.cluster.listUrls().forEach((url) => demo.cluster.signalServer(url, signal));
  await page.fill("[type=search]", "DF4105");
  await page.click(".result");
  signalServers("SIGSTOP");
  try {
    await page.dispatchEvent(`${selectTruck(202)} button`, "click");
    await page.waitForSelector(".notice .pending");
    await page.waitForSelector("[role=search] >> text=These results may be out of date");
    await page.reload();
    await page.waitForSelector(".banner >> text=The board cannot be loaded");
    assert.match(await page.innerText(".notice .pending"), /DF-4105 to Truck 202/);
  } finally {
    signalServers("SIGCONT");
  }
  const outcome = await page.locator(".notice .activity:not(.pending)").innerText();
  assert.match(outcome, /Moved, once|The outage cancelled it/);
  await page.waitForSelector(`main.live ${selectShipment(5)}`);
  assert.equal(await page.isVisible(`${selectTruck(202)} ${selectShipment(5)}`), outcome.includes("Moved, once"));
});

test("a dropped connection to the demo does not freeze the board", async () => {
  const page = await openBoard();
  const sockets: WebSocketRoute[] = [];
  await page.routeWebSocket("**/demo/servers", (socket) => void (sockets.push(socket), socket.connectToServer()));
  await page.reload();
  await page.waitForSelector("main.live");
  await sockets[0]!.close();
  await waitUntil(() => sockets.length === 2);
  assert.equal(await page.innerText(".connection"), "Live");
});

test("with three servers killed the board says that it is frozen, and it recovers, also after a reload", async () => {
  const windows = await Promise.all([openBoard(), openBoard(phone)]);
  const [page, reloaded] = windows;
  const toggleServers = async (state: string, ids = ["s1", "s2", "s3"]) => {
    for (const id of ids) {
      await page.click(`[data-server="${id}"] button`);
      await page.waitForSelector(`[data-server="${id}"]${state}`);
    }
  };
  await toggleServers(".down");
  assert.match(await page.innerText(".banner"), /The board is frozen.*3 of 7 servers are down.*Start s1, s2 and s3 to resume/);
  assert.equal(await page.innerText(".connection"), "Frozen");
  await page.waitForSelector(`main.frozen ${selectShipment(12)}`);
  for (const shipment of [12, 16, 23, 26]) await moveByClicks(page, shipment, 101);
  await page.waitForSelector("aside .activity.sent", { state: "detached" });
  assert.doesNotMatch(await page.innerText("body"), /shard|qgraph:/);
  await saveScreenshot(page, "outage");
  await saveScreenshot(reloaded, "phone-outage");

  await reloaded.reload();
  await reloaded.waitForSelector(".banner >> text=3 of 7 servers are down");
  assert.equal(await reloaded.locator(".server.down").count(), 3);
  await saveScreenshot(reloaded, "phone-reloaded");

  await toggleServers(":not(.down)", ["s1"]);
  await page.waitForSelector(".banner >> text=Start s2 and s3");
  await toggleServers(":not(.down)", ["s2", "s3"]);
  for (const viewer of windows) await viewer.waitForSelector("main.live");
  await dragShipment(page, 21, 204, windows);
  for (const viewer of windows) await viewer.waitForSelector(".banner", { state: "detached" });
});
