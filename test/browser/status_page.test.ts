// SCREENSHOT_DIRECTORY keeps a picture of each state.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Client } from "@dalmoor-freight/qgraph";
import type { Browser, Page } from "playwright-core";
import { TestCluster } from "../../clients/typescript/test/cluster.js";
import { launchBrowser, openWindow } from "../../examples/dispatch-board/test/browser.js";

let browser: Browser;
before(async () => void (browser = await launchBrowser()));
after(() => browser?.close());

async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

/** Repeats action from workerCount loops, ignoring its errors, until waiting settles. */
async function runLoadUntil(waiting: Promise<unknown>, workerCount: number, action: () => Promise<unknown>): Promise<void> {
  let isDone = false;
  const workers = Array.from({ length: workerCount }, async () => {
    while (!isDone) await action().catch(() => new Promise((resolve) => setTimeout(resolve, 10)));
  });
  await waiting.finally(() => (isDone = true));
  await Promise.all(workers);
}

test("the status page explains contention, an outage and the loss of its own server", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "7");
  context.after(() => cluster.stop());
  const urls = cluster.listUrls();
  const page = await openWindow(browser, urls[0]!);
  await page.waitForSelector(".banner.ok >> text=/7 of 7 servers are up.*data is safe.*2 more server failures/");

  const client = await Client.connect({ urls: [urls[0]!], discoverServers: false });
  context.after(() => client.close());
  await client.update((tx) => tx.put("depot/7", ""));
  const queuedRow = page.locator("#hot tr", { hasText: "depot/7" }).filter({ hasText: /queued.*\d ms/ });
  await runLoadUntil(queuedRow.waitFor(), 16, () => client.update(async (tx) => tx.put("depot/7", `${(await tx.get("depot/7")).text().length}`)));
  await saveScreenshot(page, "healthy");

  for (const url of urls.slice(4)) cluster.signalServer(url, "SIGKILL");
  const keys = Array.from({ length: 200 }, (_, index) => `truck/${index}`);
  const readAllShards = () => fetch(`${urls[0]}/v1/get`, { method: "POST", body: JSON.stringify({ keys }) }).then((response) => response.text());
  await runLoadUntil(page.locator("#summary section", { hasText: /Refusals.* \/ [1-9]/ }).waitFor(), 1, readAllShards);
  await page.waitForSelector(".banner.critical >> text=3 of 7 servers are down (s5, s6 and s7), and");
  const headline = await page.innerText("#headline p");
  assert.match(headline, /\d+ of 32 shards refuse transactions\. Committed data is safe unless 3 or more servers have lost their disks\./);
  assert.match(headline, /no further failure\. Start or reconnect s5, s6 and s7\.$/);
  await page.waitForSelector("#summary >> text=4 of 7");
  const text = await page.innerText("body");
  assert.doesNotMatch(text, /recovering/);
  assert.equal(text.match(/cluster forget/g)?.length, 1);
  assert.match(text, /cluster forget ID --address CLUSTER_ADDRESS\. That is final/);
  await saveScreenshot(page, "outage");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= 390), "the page is wider than a phone");
  await saveScreenshot(page, "outage-narrow");
  await page.setViewportSize({ width: 1360, height: 850 });

  cluster.signalServer(urls[0]!, "SIGKILL");
  await page.waitForSelector("#error >> text=Server s1 does not answer");
  assert.deepEqual(await page.locator("#error a").allInnerTexts(), ["s2", "s3", "s4"]);
  assert.equal(await page.isVisible("#headline"), false);
  cluster.signalServer(urls[3]!, "SIGKILL"); // after the page's last report
  await page.waitForSelector("#error a >> text=s4", { state: "detached" });
  await saveScreenshot(page, "server-lost");
  await page.click("#error a >> text=s3");
  await page.waitForSelector(".banner.critical >> text=5 of 7 servers are down");
  assert.equal(page.url(), `${urls[2]}/`);
});

test("the status page browses any prefix, counters and indexes", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  context.after(() => cluster.stop());
  const client = await Client.connect({ urls: cluster.listUrls() });
  context.after(() => client.close());
  await client.createIndex({ name: "by-depot", prefix: "shipment/", fields: ["depot", "id"] });
  await client.update((tx) => {
    for (let index = 100; index < 250; index++) tx.putJson(`shipment/${index}`, { depot: index < 130 ? "york" : "<b>5", id: 2n ** 53n + BigInt(index) });
    tx.add("shipment/101", "scans", 7);
  });
  const page = await openWindow(browser, cluster.listUrls()[0]!);
  const listKeys = () => page.locator("#object td:first-child").allInnerTexts();
  await page.fill("#key", "shipment/");
  await page.click("text=List prefix");
  await page.click("text=Next page");
  await page.waitForSelector("#object >> text=shipment/249");
  assert.equal((await listKeys()).length, 50);

  await page.click("button >> text=Indexes");
  await page.click("#object a >> text=by-depot");
  await page.waitForSelector("#object >> text=shipment/130");
  const runQuery = async (values: string) => {
    await page.fill("[name=equal]", values);
    await page.press("[name=equal]", "Enter");
  };
  await runQuery("york");
  await page.waitForSelector("#object .error >> text=Write the values as JSON");
  await runQuery('"<b>5"');
  await page.click("text=Next page");
  await page.waitForSelector("#object >> text=shipment/249");
  assert.equal((await listKeys()).length, 20);
  await saveScreenshot(page, "index");
  await runQuery(`"york", ${2n ** 53n + 101n}`);
  await page.waitForSelector("#object >> text=shipment/101");
  assert.deepEqual(await listKeys(), ["shipment/101"]);
  await page.click("#object a");
  await page.waitForSelector("#object tr:has-text('scans') >> text=7");
});

test("the status page stays calm while two restarted servers take their shards back", async (context) => {
  const cluster = await TestCluster.start("demo", "--rate", "20");
  context.after(() => cluster.stop());
  const boardUrl = /dispatch board (\S+)/.exec(cluster.output)![1]!;
  const page = await openWindow(browser, cluster.listUrls()[0]!);
  page.setDefaultTimeout(60_000);
  const changeServers = (action: string) => Promise.all(["s6", "s7"].map((id) => fetch(`${boardUrl}demo/servers/${id}/${action}`, { method: "POST" })));
  await changeServers("kill");
  await page.waitForSelector(".banner.warning >> text=/2 of 7 servers are down.*every shard serves/");
  const alarms: string[] = [];
  page.on("response", async (response) => {
    const text = await response.text().catch(() => "");
    if (/"severity":"critical"|restore a backup/i.test(text)) alarms.push(text);
  });
  await changeServers("start");
  await page.waitForSelector(".banner.ok");
  await page.waitForSelector("#rebalancing >> text=Idle");
  assert.deepEqual(alarms, []);
  assert.doesNotMatch(await page.innerText("body"), /\0/);
});

test("the status page signs in and out with a token", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0", "--tls");
  context.after(() => cluster.stop());
  const page = await openWindow(browser, cluster.listUrls("https")[0]!, { ignoreHTTPSErrors: true });
  const signIn = async (token: string) => {
    await page.fill("#token", token);
    await Promise.all([page.waitForEvent("load"), page.press("#token", "Enter")]);
  };
  await page.waitForSelector("#error >> text=no credential");
  assert.equal(await page.isVisible("#sign-out"), false);
  await saveScreenshot(page, "signed-out");
  await signIn("not a token");
  await page.waitForSelector("#error >> text=invalid credential");
  await signIn("“pasted”");
  await page.waitForSelector("#error >> text=invalid credential");

  await signIn(` ${cluster.runCerts("token", "alice", "--monitor")} `);
  await page.waitForSelector(".banner >> text=1 of 1 servers is up");
  assert.equal(await page.isVisible("#sign-in"), false);
  await page.reload();
  await page.waitForSelector(".banner");

  cluster.runCerts("revoke", "alice");
  await page.waitForSelector("#error >> text=is revoked");
  assert.equal(await page.isVisible("#sign-in"), true);
  await Promise.all([page.waitForEvent("load"), page.click("#sign-out")]);
  await page.waitForSelector("#error >> text=no credential");
  assert.equal(await page.isVisible("#servers"), false);
});
