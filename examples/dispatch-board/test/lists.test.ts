import assert from "node:assert/strict";
import { test } from "node:test";
import { dragShipment, moveByClicks, openBoard, saveScreenshot, selectShipment, selectTruck, waitForMove } from "./demo.js";

test("every unassigned load and every match can be listed", async () => {
  const page = await openBoard();
  for (const count of [8, 16]) {
    await page.waitForSelector(`.due .shipment >> nth=${count - 1}`);
    await page.waitForSelector("main .more");
    assert.equal(await page.locator(".due .shipment").count(), count);
    await page.click("main .more");
  }
  await page.waitForSelector(".due .shipment >> nth=29");
  assert.equal(await page.isVisible("main .more"), false);

  await page.fill("[type=search]", "410");
  await page.click("aside .more");
  await page.waitForSelector(".result >> nth=8");
  assert.equal(await page.isVisible("aside .more"), false);
  for (const text of ["DF4105", "df 4105", "4105"]) {
    await page.fill("[type=search]", text);
    await page.waitForSelector(".result:only-of-type >> text=DF-4105");
  }
});

test("a load is found, selected and moved with a few keys", async () => {
  const page = await openBoard();
  await page.fill("[type=search]", "DF4102");
  await page.waitForSelector(".result");
  for (const key of ["Tab", "Enter", "ArrowDown", "ArrowDown", "Enter"]) await page.keyboard.press(key);
  await waitForMove(2, 102, [page]);
  await page.press(selectShipment(2), "Space");
  for (const key of ["Tab", "Enter"]) await page.keyboard.press(key);
  await waitForMove(2, 103, [page]);
});

test("the buttons name a selected load that the board does not list", async () => {
  const page = await openBoard();
  await page.fill("[type=search]", "DF415");
  const result = page.locator(".result", { hasText: "unassigned" }).last();
  const reference = await result.locator("b").innerText();
  await result.click();
  assert.equal(await result.getAttribute("aria-pressed"), "true");
  await page.fill("[type=search]", "");
  assert.equal(await page.locator(".shipment", { hasText: reference }).count(), 0);
  assert.equal(await page.innerText(`${selectTruck(101)} button`), `Move ${reference}`);
  await saveScreenshot(page, "selection");
});

test("a selection ends when someone else moves its load", async () => {
  const [page, mover] = await Promise.all([openBoard(), openBoard()]);
  await page.click(selectShipment(11));
  await dragShipment(mover, 11, 202, [page]);
  await page.waitForSelector(".notice >> text=Someone else moved this load");
  assert.equal(await page.locator(".panel.target").count(), 0);
});

test("a load whose move the board does not show yet says so, and cannot be moved again", async () => {
  const page = await openBoard();
  await page.dispatchEvent("nav", "pointerdown", { button: 0 }); // the board keeps its content, as in an outage
  await page.press(selectShipment(21), "Enter");
  await page.press(`${selectTruck(101)} button`, "Enter");
  await page.waitForSelector(`${selectTruck(301)} ${selectShipment(21)} >> text=is now on Truck 101`);
  await page.press(selectShipment(21), "Enter");
  assert.equal(await page.locator(".panel.target").count(), 0);
  await page.dispatchEvent("nav", "pointerup");
  await page.waitForSelector(`${selectTruck(101)} ${selectShipment(21)}[aria-busy=false]`);
});

test("at 1280 by 800, a refusal covers no truck", async () => {
  const page = await openBoard({ viewport: { width: 1280, height: 800 } });
  await moveByClicks(page, 14, 203);
  const [notice, board] = [await page.locator(".notice").boundingBox(), await page.locator("main").boundingBox()];
  assert(notice!.x >= board!.x + board!.width, JSON.stringify([notice, board]));
  await saveScreenshot(page, "refusal");
});
