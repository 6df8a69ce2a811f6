import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, hasCode, PendingError, type Transaction } from "@dalmoor-freight/qgraph";
import { install as installFakeTimers } from "@sinonjs/fake-timers";
import { TestCluster, waitUntil } from "./cluster.js";

const accountKeys = Array.from({ length: 12 }, (_, index) => `account/${index}`);
const workerCount = 8;

async function transfer(tx: Transaction, worker: number, sequence: number): Promise<void> {
  const pick = (offset: number) => accountKeys[(worker + 5 * sequence + offset) % accountKeys.length]!;
  const [source, destination, tally] = await tx.getMany([pick(0), pick(1), `tally/${worker}`]);
  tx.putJson(source.key, source.json<number>() - 1);
  tx.putJson(destination.key, destination.json<number>() + 1);
  tx.putJson(tally.key, (tally.exists ? tally.json<number>() : 0) + 1);
}

test("transfers and a watch continue, each exactly once, while the session server is killed and the next is paused", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "5");
  context.after(() => cluster.stop());
  let sessionServerUrl = "";
  const client = await Client.connect({ urls: cluster.listUrls().slice(0, 1), timeoutMs: 30_000, onConnectionChange: (url) => (sessionServerUrl = url ?? sessionServerUrl) });
  context.after(() => client.close());
  await client.update((tx) => accountKeys.forEach((key) => tx.putJson(key, 100)));

  const watched = new Map<string, number>();
  const watcher = client.watch({ keys: accountKeys, intervalMs: 5 });
  const watching = (async () => {
    for await (const frame of watcher) {
      for (const object of frame.objects) watched.set(object.key, object.json());
      assert.equal([...watched.values()].reduce((sum, balance) => sum + balance), 100 * accountKeys.length);
    }
  })();
  let isStopping = false;
  const commitCounts = Array<number>(workerCount).fill(0);
  const workers = commitCounts.map(async (_, worker) => {
    while (!isStopping) {
      await client.update((tx) => transfer(tx, worker, commitCounts[worker]!)).then(
        () => commitCounts[worker]!++,
        (error) => assert(hasCode(error, "unavailable"), error), // not committed, so not counted
      );
    }
  });
  const waitForProgress = (before = [...commitCounts]) => waitUntil(() => commitCounts.every((count, worker) => count > before[worker]! + 10));
  const failedUrls: string[] = [];
  for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
    await waitForProgress();
    failedUrls.push(sessionServerUrl);
    cluster.signalServer(sessionServerUrl, signal);
  }
  await waitForProgress();
  isStopping = true;
  await Promise.all(workers);

  assert(!failedUrls.includes(sessionServerUrl));
  const readNumbers = async (keys: string[]) => (await client.view((tx) => tx.getMany(keys))).map((object) => object.json());
  assert.deepEqual(await readNumbers(commitCounts.map((_, worker) => `tally/${worker}`)), commitCounts);
  const balances = await readNumbers(accountKeys);
  await waitUntil(() => accountKeys.every((key, index) => watched.get(key) === balances[index]));
  watcher.close();
  await watching;
});

test("a commit without an answer is pending, and resolves to what happened", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "3", "--fault-tolerance", "1");
  context.after(() => cluster.stop());
  const urls = cluster.listUrls();
  const [client, other] = await Promise.all([Client.connect({ urls }), Client.connect({ urls: urls.slice(1), timeoutMs: 30_000 })]);
  context.after(() => [client, other].forEach((each) => each.close()));

  for (const url of urls) cluster.signalServer(url, "SIGSTOP");
  const error = await client.update((tx) => tx.put("pending", "x"), { timeoutMs: 300 }).catch((error: unknown) => error);
  for (const url of urls) cluster.signalServer(url, "SIGCONT");

  assert(error instanceof PendingError);
  const isCommitted = await other.resolve(error.attempt);
  assert.equal((await other.view((tx) => tx.getMany(["pending"])))[0].exists, isCommitted);
  const response = await fetch(`${urls[2]}/v1/resolve`, { method: "POST", body: JSON.stringify({ attempt: error.attempt }) });
  assert.deepEqual(await response.json(), { committed: isCommitted });
});

test("silent servers are dialed in parallel", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "5");
  context.after(() => cluster.stop());
  const urls = cluster.listUrls();
  const signalServers = (signal: NodeJS.Signals) => urls.slice(0, 2).forEach((url) => cluster.signalServer(url, signal));

  // One by one, the third server would be dialed only after two of these timeouts.
  signalServers("SIGSTOP");
  const clients = await Promise.all([Client.connect({ urls }), Client.connect({ urls, pingTimeoutMs: 3_600_000 })]);
  clients.forEach((client) => client.close());
  signalServers("SIGCONT");
});

test("a transaction waits at most 4 s for silent servers", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "5");
  const clock = installFakeTimers({ toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "performance"] });
  context.after(() => (clock.uninstall(), cluster.stop()));
  const urls = cluster.listUrls();
  const client = await Client.connect({ urls });

  // Without the limit, the silence and the search would together exceed timeoutMs.
  urls.forEach((url) => cluster.signalServer(url, "SIGSTOP"));
  const viewing = client.view((tx) => tx.getMany(["key"]), { timeoutMs: 5000 }).catch((error: unknown) => error);
  await clock.tickAsync(10_000);
  const error = await viewing;
  client.close();
  urls.forEach((url) => cluster.signalServer(url, "SIGCONT"));
  assert(hasCode(error, "unavailable"), String(error));
});

test("a silent session server is left before the ping timeout, because another server reports it", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "5");
  context.after(() => cluster.stop());
  const urls = cluster.listUrls();
  const client = await Client.connect({ urls: urls.slice(0, 1), pingTimeoutMs: 3_600_000 });
  context.after(() => client.close());
  await client.update((tx) => tx.put("key", "value"));

  cluster.signalServer(urls[0]!, "SIGSTOP");
  const [object] = await client.view((tx) => tx.getMany(["key"])).finally(() => cluster.signalServer(urls[0]!, "SIGCONT"));
  assert(object.exists);
});

test("a client commits on the shards of both parts of a split cluster", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "6", "--fault-tolerance", "1", "--enable-fault-injection");
  context.after(() => cluster.stop());
  const urls = cluster.listUrls();
  const sessionServers: (string | undefined)[] = [];
  for (const [index, url] of urls.entries()) {
    const otherPart = index < 3 ? [4, 5, 6] : [1, 2, 3];
    const body = JSON.stringify({ drop_to: otherPart, drop_from: otherPart });
    assert((await fetch(`${url}/debug/faults`, { method: "PUT", body })).ok);
  }
  const client = await Client.connect({ urls, timeoutMs: 30_000, onConnectionChange: (url) => sessionServers.push(url) });
  context.after(() => client.close());
  const keys = Array.from({ length: 64 }, (_, index) => `{${index}}`);
  const append = (key: string) => client.update(async (tx) => tx.put(key, (await tx.getMany([key]))[0].exists ? "again" : "first"));

  await Promise.all(keys.map(append));
  const sessionServerCount = sessionServers.length;
  for (const key of keys) await append(key);

  for (const key of keys) assert.equal((await client.view((tx) => tx.get(key))).text(), "again");
  assert.equal(sessionServers.length, sessionServerCount);
});

/** Returns the URL of a proxy that passes the responses of the server at url, or the requests, on in small pieces. */
async function startSlowProxy(context: TestContext, url: string, bytesPerSecond: number, slowsRequests = false): Promise<string> {
  const proxy = createServer((downstream) => {
    const upstream = connect(Number(new URL(url).port), "127.0.0.1");
    const throttle = async function* (source: AsyncIterable<Buffer>) {
      for await (const data of source) {
        yield data;
        await sleep((1000 * data.length) / bytesPerSecond);
      }
    };
    if (slowsRequests) pipeline(downstream, throttle, upstream, downstream, () => {});
    else pipeline(downstream, upstream, throttle, downstream, () => {});
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close());
  return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
}

test("a response arrives although its download takes longer than the ping timeout", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  context.after(() => cluster.stop());
  const value = new Uint8Array(1_000_000).map((_, index) => index % 251);
  const writer = await Client.connect({ urls: cluster.listUrls() });
  await writer.update((tx) => tx.put("large", value)).finally(() => writer.close());
  const reader = await Client.connect({ urls: [await startSlowProxy(context, cluster.listUrls()[0]!, 300_000)], discoverServers: false, timeoutMs: 20_000 });
  context.after(() => reader.close());

  assert.deepEqual((await reader.view((tx) => tx.get("large"))).value, value);
});

test("a request arrives although its upload takes longer than the ping timeout", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  context.after(() => cluster.stop());
  const url = await startSlowProxy(context, cluster.listUrls()[0]!, 300_000, true);
  const client = await Client.connect({ urls: [url], discoverServers: false, timeoutMs: 30_000 });
  context.after(() => client.close());
  const keys = Array.from({ length: 1000 }, (_, index) => String(index).padStart(1000));

  assert.equal((await client.view((tx) => tx.getMany(keys))).length, keys.length);
});
