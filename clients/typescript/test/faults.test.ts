import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, hasCode, PendingError, type Transaction } from "@dalmoor-freight/qgraph";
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

test("transfers and a watch continue, each exactly once, while the home server is killed and the next is paused", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "5");
  context.after(() => cluster.stop());
  let homeUrl = "";
  const client = await Client.connect({ urls: cluster.listUrls().slice(0, 1), timeoutMs: 30_000, onConnectionChange: (url) => (homeUrl = url ?? homeUrl) });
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
    failedUrls.push(homeUrl);
    cluster.signalServer(homeUrl, signal);
  }
  await waitForProgress();
  isStopping = true;
  await Promise.all(workers);

  assert(!failedUrls.includes(homeUrl));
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

test("silent servers are dialed in parallel, and a transaction waits at most 4 s for them", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "5");
  context.after(() => cluster.stop());
  const urls = cluster.listUrls();
  const signalServers = (signaled: string[], signal: NodeJS.Signals) => signaled.forEach((url) => cluster.signalServer(url, signal));

  // One by one, the third server would be dialed only after two of these timeouts.
  signalServers(urls.slice(0, 2), "SIGSTOP");
  const [client, slowClient] = await Promise.all([Client.connect({ urls }), Client.connect({ urls, pingTimeoutMs: 3_600_000 })]);
  context.after(() => [client, slowClient].forEach((each) => each.close()));

  // Without the limit, the silence and the search would together exceed timeoutMs.
  signalServers(urls, "SIGSTOP");
  const error = await client.view((tx) => tx.getMany(["key"]), { timeoutMs: 5000 }).catch((error: unknown) => error);
  signalServers(urls, "SIGCONT");
  assert(hasCode(error, "unavailable"), String(error));
});

test("a silent home server is left before the ping timeout, because another server reports it", async (context) => {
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
