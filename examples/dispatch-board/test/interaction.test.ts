import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { demo, dragShipment, moveByClicks, openBoard, phone, saveScreenshot, selectShipment, selectTruck, waitForMove } from "./demo.js";

const listDueKeys = (page: Page) => page.locator(".due .shipment").evaluateAll((cards) => cards.map((card) => card.dataset.key!));

test("the due list, the search and the capacities follow another window's moves, without polling", async () => {
  const [viewer, mover] = await Promise.all([openBoard(), openBoard()]);
  const requestedUrls: string[] = [];
  viewer.on("request", (request) => requestedUrls.push(request.url()));
  const dueTimes = await viewer.locator(".due time").evaluateAll((times) => times.map((time) => time.getAttribute("datetime")));
  assert.deepEqual([dueTimes.length, dueTimes], [8, dueTimes.toSorted()]);
  const dueKeys = await listDueKeys(viewer);
  const shipment = Number(dueKeys[0]!.split("/").at(-1));
  const readLoads = () => Promise.all([selectTruck(301), '[data-key="board/depot/3"] > header'].map(async (parent) => parseFloat(await viewer.innerText(`${parent} .meter`))));
  const [loadsBefore, weight] = [await readLoads(), parseFloat(await viewer.innerText(`${selectShipment(shipment)} .weight`))];
  await viewer.fill("[type=search]", "truck 301");
  await viewer.waitForSelector(".result >> nth=1");

  await dragShipment(mover, shipment, 301, [viewer, mover]);
  await viewer.waitForSelector(".due .shipment >> nth=7");
  assert.deepEqual((await listDueKeys(viewer)).slice(0, 7), dueKeys.slice(1));
  assert.deepEqual((await readLoads()).map((load) => load.toFixed(1)), loadsBefore.map((load) => (load + weight).toFixed(1)));
  await viewer.waitForSelector(`.result >> text=DF-${4100 + shipment}`);

  await viewer.fill("[type=search]", `df-${4100 + shipment}`);
  await viewer.waitForSelector(".result:only-of-type >> text=Truck 301");
  await mover.dragAndDrop(selectShipment(shipment), "text=Unassigned");
  await viewer.waitForSelector(".result >> text=unassigned");
  await viewer.waitForSelector(`.due ${selectShipment(shipment)}:first-child`);
  assert.deepEqual(requestedUrls, []);
});

test("of two windows that move one load at once, the loser is told", async () => {
  const windows = await Promise.all([openBoard(), openBoard()]);
  const trucks = [202, 301];
  for (const page of windows) await page.click(selectShipment(1));
  for (const [index, page] of windows.entries()) {
    await page.hover(`${selectTruck(trucks[index]!)} button`);
    await page.mouse.down(); // the board now keeps its content, so both windows send their move
  }
  await Promise.all(windows.map((page) => page.mouse.up()));
  const outcomes = await Promise.all(windows.map((page) => page.innerText("aside .activity:not(.sent)")));
  const winner = outcomes.findIndex((outcome) => outcome.includes("Moved in"));
  assert.notEqual(winner, -1, String(outcomes));
  assert.match(await windows[1 - winner]!.innerText(".notice"), /Not moved\. Someone else moved this load first/);
  for (const page of windows) await page.waitForSelector(`${selectTruck(trucks[winner]!)} ${selectShipment(1)}`);
});

test("on a phone, a refusal appears in view, and nothing is wider than the screen", async () => {
  const page = await openBoard(phone);
  await saveScreenshot(page, "phone");
  await moveByClicks(page, 14, 203);
  const notice = page.locator(".notice", { hasText: /Truck 203 has .* free/ });
  const bounds = (await notice.boundingBox())!;
  assert(bounds.y >= 0 && bounds.y + bounds.height <= phone.viewport.height, JSON.stringify(bounds));
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), phone.viewport.width);
  await saveScreenshot(page, "phone-refusal");
  await notice.getByText("Dismiss").click();
  await notice.waitFor({ state: "detached" });
});

test("Space selects, Escape cancels, and the focus follows a moved load", async () => {
  const page = await openBoard();
  const countSelected = () => page.locator("[aria-pressed=true]").count();
  await page.press(selectShipment(3), "Space");
  assert.equal(await countSelected(), 1);
  await page.keyboard.press("Escape");
  assert.equal(await countSelected(), 0);
  await page.keyboard.press("Space");
  await page.press(`${selectTruck(101)} button`, "Enter");
  await page.waitForSelector(`${selectTruck(101)} ${selectShipment(3)}:focus`);
});

test("nothing shifts during a drag", async () => {
  const [dragger, mover, viewer] = await Promise.all([openBoard(), openBoard(), openBoard()]);
  const measureTrucks = () => dragger.locator(".panel").evaluateAll((panels) => panels.map((panel) => JSON.stringify(panel.getBoundingClientRect())));
  const boundsBefore = await measureTrucks();
  await dragger.fill("[type=search]", "DF-4119");
  await dragger.hover(selectShipment(28));
  await dragger.mouse.down();
  for (const target of [303, 302]) await dragger.hover(`${selectTruck(target)} h3`);
  await dragger.waitForSelector(".panel.target");
  for (const shipment of [20, 19]) await dragShipment(mover, shipment, 104, [viewer]);
  await dragger.waitForSelector(".result >> text=Truck 104"); // the search is not paused

  assert.deepEqual(await measureTrucks(), boundsBefore);
  await dragger.mouse.up();
  await dragger.waitForSelector(`${selectTruck(104)} ${selectShipment(19)}`);
  await dragger.waitForSelector(`${selectTruck(302)} ${selectShipment(28)}`);
});

test("the pressed load is the dragged one, although another window moves loads before the pointer does", async () => {
  const [dragger, mover] = await Promise.all([openBoard(), openBoard()]);
  await dragger.fill("[type=search]", "DF-4108");
  await dragger.waitForSelector(".result >> text=Truck 104");
  await dragger.hover(selectShipment(9));
  await dragger.mouse.down();
  await dragShipment(mover, 8, 201, [mover]); // it is above the pressed load
  await dragger.waitForSelector(".result >> text=Truck 201");
  for (const target of [102, 103]) await dragger.hover(`${selectTruck(target)} h3`);
  await dragger.mouse.up();
  assert.match(await dragger.innerText("aside .activity"), /^DF-4109 to Truck 103/);
  await waitForMove(9, 103, [dragger, mover]);
});

test("the simulator keeps to its own loads and out of the user's list, and stays off after a reload", async () => {
  const page = await openBoard();
  const callMove = async (move: object) => {
    const body = JSON.stringify({ name: "board.move-shipment", key: "board/shipment/6", argument: JSON.stringify({ shipment: "board/shipment/6", ...move }) });
    return (await fetch(`${demo.cluster.listUrls()[0]}/v1/call`, { method: "POST", body })).text();
  };
  await dragShipment(page, 6, 204, [page]);
  assert.match(await callMove({ from: "board/truck/204", to: "board/truck/103", isSimulated: true }), /a user has moved/);

  const trucksBefore = await page.innerText("main");
  await page.check("nav [type=checkbox]");
  await page.waitForFunction((text) => document.querySelector("main")!.innerText !== text, trucksBefore);
  assert.equal(await page.locator(".activity").count(), 1);
  await page.uncheck("nav [type=checkbox]");
  await page.goto(demo.boardUrl);
  await page.uncheck("nav [type=checkbox]");
  await page.reload();
  assert.equal(await page.isChecked("nav [type=checkbox]"), false);
});

test("a double click kills a server once", async () => {
  const page = await openBoard();
  const actions: string[] = [];
  page.on("request", (request) => request.url().includes("/servers/") && actions.push(request.url().split("/").slice(-2).join("/")));
  await page.hover('[data-server="s1"] button');
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await page.waitForSelector('[data-server="s1"].down');
  }
  await page.click('[data-server="s2"] button');
  await page.waitForSelector('[data-server="s2"].down');
  assert.deepEqual(actions, ["s1/kill", "s2/kill"]);
});
