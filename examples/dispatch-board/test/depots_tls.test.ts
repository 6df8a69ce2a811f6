import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, FunctionError, hasCode } from "@dalmoor-freight/qgraph";
import type { Page } from "playwright-core";
import { demo, dragShipment, openBoard, saveScreenshot, selectShipment } from "./demo.js";

const readBacklog = async (page: Page) => /(\d+) loads of ([\d.]+) t/.exec(await page.innerText("text=/loads of .* in all/"))!.slice(1).map(Number);

/** Connects as the page does. */
async function connectAs(depot: string | undefined): Promise<Client> {
  const response = await fetch(`${demo.boardUrl}demo/token`, { method: "POST", body: new URLSearchParams({ depot: depot ?? "" }) });
  return Client.connect({ urls: [`${demo.boardUrl}demo/servers/s7`], discoverServers: false, token: depot === undefined ? "" : await response.text() });
}

test("a dispatcher sees, finds and moves the loads of one depot, also after a failover", async () => {
  const [office, leeds] = await Promise.all([openBoard(), openBoard()]);
  await Promise.all([leeds.waitForEvent("load"), leeds.selectOption("nav select", "Leeds")]);
  await leeds.waitForSelector("main.live");
  assert.deepEqual(await leeds.locator(".depot h2").allInnerTexts(), ["Leeds"]);
  assert.deepEqual(await office.locator(".depot h2").allInnerTexts(), ["Glasgow", "Leeds", "Bristol"]);
  const [count, weight] = await readBacklog(leeds);
  assert.deepEqual([count, (await readBacklog(office))[0]], [10, 30]);

  await leeds.fill("[type=search]", "COIL");
  await leeds.waitForSelector(".result");
  assert.deepEqual(await leeds.locator(".result b").allInnerTexts(), ["DF-4111", "DF-4133"]);
  await saveScreenshot(leeds, "depot");
  await dragShipment(office, 11, 101, [office]); // to Glasgow
  await leeds.waitForSelector(selectShipment(11), { state: "detached" });
  await leeds.waitForSelector(".result:only-of-type >> text=DF-4133");

  const sessionServer = await leeds.locator(".server:has(.home)").getAttribute("data-server");
  await leeds.click(`[data-server="${sessionServer}"] button`);
  const loadWeight = parseFloat(await leeds.innerText(`${selectShipment(12)} .weight`));
  await leeds.dragAndDrop(selectShipment(12), "text=Unassigned");
  await leeds.waitForSelector(`text=11 loads of ${(weight! + loadWeight).toFixed(1)} t`);
  await office.waitForSelector("text=31 loads");
  await dragShipment(leeds, 13, 201, [leeds, office]);
  await leeds.click(`[data-server="${sessionServer}"] button`);
  await leeds.waitForSelector(".server.down", { state: "detached" });
});

test("a depot's page and its second window fetch only that depot's token", async () => {
  const page = await openBoard(undefined, "Leeds");
  const tokenRequests: (string | null)[] = [];
  page.context().on("request", (request) => request.url().endsWith("demo/token") && tokenRequests.push(request.postData()));
  await page.reload();
  await page.waitForSelector("main.live");
  const [secondWindow] = await Promise.all([page.waitForEvent("popup"), page.click("text=Second window")]);
  await secondWindow.waitForSelector("main.live", { timeout: 60_000 });
  assert.deepEqual(await secondWindow.locator(".depot h2").allInnerTexts(), ["Leeds"]);
  assert.deepEqual([...new Set(tokenRequests)], ["depot=Leeds"]);
});

test("the servers refuse what the page does not offer", async (context) => {
  await openBoard();
  await assert.rejects(connectAs(undefined), (error) => hasCode(error, "permission_denied"));
  const [leeds, office] = await Promise.all([connectAs("Leeds"), connectAs("")]);
  context.after(() => Promise.all([leeds.close(), office.close()]));
  const isDenied = (error: unknown) => hasCode(error, "permission_denied");
  await assert.rejects(office.dropIndex("board-reference"), isDenied);
  await assert.rejects(leeds.view((tx) => tx.get("board/shipment/1")), isDenied);
  await assert.rejects(leeds.view((tx) => tx.count({ index: "board-depot-unassigned", equal: ["Glasgow"] })), isDenied);
  await assert.rejects(leeds.update((tx) => tx.delete("board/shipment/14")), isDenied);
  for (const [shipment, from, to] of [[1, 101, 201], [14, 202, 101], [999, 202, 201]]) {
    const move = { shipment: `board/shipment/${shipment}`, from: `board/truck/${from}`, to: `board/truck/${to}` };
    await assert.rejects(leeds.callJson("board.move-shipment", move.shipment, move), (error) => error instanceof FunctionError && error.functionCode === "other_depot");
  }
  await assert.rejects(office.update((tx) => tx.modifyJson<{ weightKg: unknown }>("board/shipment/1", (value) => void (value.weightKg = "heavy"))), /weightKg/);
});
