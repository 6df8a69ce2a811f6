import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Client, hasCode } from "@dalmoor-freight/qgraph";
import { TestCluster, waitUntil } from "./cluster.js";

/** Starts a TCP proxy on ip and port (0 for a free one), to the URL that getTargetUrl returns. Returns the port. */
async function startProxy(context: TestContext, ip: string, port: number, getTargetUrl: () => string): Promise<number> {
  const sockets: Socket[] = [];
  const proxy = createServer((downstream) => {
    const target = new URL(getTargetUrl());
    const upstream = connect(Number(target.port), target.hostname);
    sockets.push(downstream, upstream);
    downstream.on("error", () => upstream.destroy()).pipe(upstream);
    upstream.on("error", () => downstream.destroy()).pipe(downstream);
  });
  await once(proxy.listen(port, ip), "listening");
  context.after(() => {
    proxy.close();
    sockets.forEach((socket) => socket.destroy());
  });
  return (proxy.address() as AddressInfo).port;
}

async function startCluster(context: TestContext, serverCount: number): Promise<TestCluster> {
  const faultTolerance = String((serverCount - 1) / 2);
  const cluster = await TestCluster.start("dev", "--servers", String(serverCount), "--fault-tolerance", faultTolerance);
  context.after(() => cluster.stop());
  return cluster;
}

const readValue = (client: Client) => client.view(async (tx) => (await tx.get("key")).text());

test("a host name with three addresses stays available while any one server is paused", async (context) => {
  const cluster = await startCluster(context, 3);
  const serverUrls = cluster.listUrls();
  const records = serverUrls.map((_, index) => ({ address: `127.0.0.${index + 1}`, family: 4 }));
  let port = 0;
  for (const [index, url] of serverUrls.entries()) port = await startProxy(context, records[index]!.address, port, () => url);
  context.mock.method(dns, "lookup", (_host: string, _options: unknown, callback: (error: null, result: unknown) => void) =>
    setImmediate(() => callback(null, records)),
  );
  const options = { urls: [`http://localhost:${port}`], discoverServers: false };
  const client = await Client.connect(options);
  context.after(() => client.close());
  await client.update((tx) => tx.put("key", "value"));

  for (const url of serverUrls) {
    cluster.signalServer(url, "SIGSTOP");
    try {
      const newClient = await Client.connect(options);
      assert.equal(await readValue(newClient).finally(() => newClient.close()), "value");
      assert.equal(await readValue(client), "value");
    } finally {
      cluster.signalServer(url, "SIGCONT");
    }
    await waitUntil(async () => (await fetch(`${url}/healthz`)).ok);
  }
});

test("the URLs of two clusters are refused", async (context) => {
  const urls = [...(await startCluster(context, 1)).listUrls(), ...(await startCluster(context, 1)).listUrls()];
  const connecting = Client.connect({ urls }).then((client) => client.close());
  await assert.rejects(connecting, { code: "invalid", message: /different clusters/ });
});

test("a client follows only a promoted cluster that was restored from its own", async (context) => {
  const own = await startCluster(context, 1);
  const other = await startCluster(context, 1);
  let target = own;
  const port = await startProxy(context, "127.0.0.1", 0, () => target.listUrls()[0]!);
  const client = await Client.connect({ urls: [`http://127.0.0.1:${port}`] });
  context.after(() => client.close());
  const backupPath = join(own.directory, "backup");
  await client.update((tx) => tx.put("key", "in the backup"));
  own.runCommand("backup", backupPath);
  await client.update((tx) => tx.put("key", "in the cache"));
  const frames = client.watch({ keys: ["key"] })[Symbol.asyncIterator]();
  await frames.next();

  // This transaction reads from the client's own cluster, and ends after the client has moved to the restored one.
  const spanning = client.update(
    async (tx) => {
      tx.put("copy", (await tx.get("key")).text());
      own.signalServer(own.listUrls()[0]!, "SIGKILL");
      target = other;
      await assert.rejects(readValue(client), (error) => hasCode(error, "unavailable"));
      await assert.rejects(client.update((tx) => tx.put("key", "misdirected")), { code: "unavailable", message: /belongs to cluster/ });
      other.runCommand("restore", backupPath);
      await assert.rejects(client.update((tx) => tx.put("key", "misdirected")), { code: "unavailable", message: /belongs to cluster/ });
      other.runCommand("cluster", "promote");
      assert.equal(await readValue(client), "in the backup");
    },
    { timeoutMs: 60_000 },
  );
  await assert.rejects(spanning, { code: "unavailable", message: /belongs to cluster/ });
  assert.equal(await readValue(client), "in the backup");
  await assert.rejects(frames.next(), { code: "unavailable", message: /belongs to cluster/ });
});

test("a new client uses a restored copy only if that is promoted or has all its URLs", async (context) => {
  const primary = await startCluster(context, 1);
  const copy = await startCluster(context, 1);
  const urls = [...copy.listUrls(), ...primary.listUrls()];
  const readThrough = async (urls: string[]) => {
    const client = await Client.connect({ urls });
    return readValue(client).finally(() => client.close());
  };
  const backupPath = join(primary.directory, "backup");
  primary.runCommand("put", "key", "in the backup");
  primary.runCommand("backup", backupPath);
  primary.runCommand("put", "key", "in the primary");
  copy.runCommand("restore", backupPath);
  assert.equal(await readThrough(urls), "in the primary");

  primary.signalServer(urls[1]!, "SIGKILL");
  await assert.rejects(readThrough(urls), { code: "unavailable", message: /not promoted/ });
  assert.equal(await readThrough(copy.listUrls()), "in the backup");
  const records = [
    { address: "127.0.0.1", family: 4 },
    { address: "::1", family: 6 },
  ];
  context.mock.method(dns, "lookup", (_host: string, _options: unknown, callback: (error: null, result: unknown) => void) =>
    setImmediate(() => callback(null, records)),
  );
  const localUrls = urls.map((url) => url.replace("127.0.0.1", "localhost"));
  assert.equal(await readThrough(localUrls.slice(0, 1)), "in the backup");
  await assert.rejects(readThrough(localUrls), { code: "unavailable", message: /not promoted/ });
  copy.runCommand("cluster", "promote");
  assert.equal(await readThrough(urls), "in the backup");
});
