import { after, afterEach, before } from "node:test";
import type { Browser, Page } from "playwright-core";
import { TestCluster } from "../../../clients/typescript/test/cluster.js";
import { launchBrowser, openWindow } from "./browser.js";

/** The `qgraph demo` and the browser of one test file. The demo of a file NAME_tls.test.ts has --tls. */
export const demo = {} as { cluster: TestCluster; browser: Browser; boardUrl: string };

before(async () => {
  demo.cluster = await TestCluster.start("demo", "--rate", "20", ...(process.argv[1]!.endsWith("_tls.test.ts") ? ["--tls"] : []));
  demo.boardUrl = /dispatch board (\S+)/.exec(demo.cluster.output)![1]!;
  demo.browser = await launchBrowser("--host-resolver-rules=MAP rebound.test 127.0.0.1");
});

afterEach(() => Promise.all(demo.browser.contexts().map((context) => context.close())));

after(async () => {
  await demo.browser?.close();
  await demo.cluster.stop();
});

export const phone = { viewport: { width: 390, height: 844 } };

export const selectShipment = (shipment: number) => `[data-key="board/shipment/${shipment}"]`;
export const selectTruck = (truck: number) => `[data-key="board/truck/${truck}"]`;

/** Opens the board without its simulator, and waits until it is live. */
export async function openBoard(options?: Parameters<typeof openWindow>[2], depot = ""): Promise<Page> {
  const page = await openWindow(demo.browser, `${demo.boardUrl}?simulate=off&depot=${depot}`, options);
  page.setDefaultTimeout(60_000);
  await page.waitForSelector("main.live");
  return page;
}

/** Waits until each viewer shows shipment on truck, and no card is still sliding over others. */
export async function waitForMove(shipment: number, truck: number, viewers: Page[]): Promise<void> {
  for (const viewer of viewers) {
    await viewer.waitForSelector(`${selectTruck(truck)} ${selectShipment(shipment)}`);
    await viewer.waitForFunction(() => !document.getAnimations().some(({ effect }) => (effect as KeyframeEffect).getKeyframes()[0]?.translate));
  }
}

export async function dragShipment(page: Page, shipment: number, truck: number, viewers: Page[]): Promise<void> {
  await page.dragAndDrop(selectShipment(shipment), `${selectTruck(truck)} h3`);
  await waitForMove(shipment, truck, viewers);
}

export async function moveByClicks(page: Page, shipment: number, truck: number): Promise<void> {
  await page.click(selectShipment(shipment));
  await page.click(`${selectTruck(truck)} button`);
}

/** Saves the picture NAME.png in the directory that SCREENSHOTS names, if it is set. */
export async function saveScreenshot(page: Page, name: string, { fullPage = false } = {}): Promise<void> {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage, animations: "disabled" });
}
