import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type ClientOptions, type Frame, type Transaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "./cluster.js";

test("credentials and rights are enforced", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0", "--tls");
  context.after(() => cluster.stop());
  const ca = cluster.readCertificateFile("ca.pem");
  const connect = async (options: Partial<ClientOptions>) => {
    const client = await Client.connect({ urls: cluster.listUrls("https"), tls: { ca }, ...options });
    context.after(() => client.close());
    return client;
  };
  const denied = { code: "permission_denied" };
  await assert.rejects(connect({}), denied);
  await assert.rejects(connect({ token: "text" }), denied);
  await assert.rejects(connect({ tls: {} }), /certificate/);
  cluster.runCerts("client", "expired", "--admin", "--lifetime", "1ns");
  await assert.rejects(connect({ tls: { ca, certificate: cluster.readCertificateFile("client-expired.pem") } }), denied);

  const admin = await connect({ tls: { ca, certificate: cluster.readCertificateFile("client-admin.pem") } });
  await admin.update((tx) => (tx.put("{secret}/1", "x"), tx.put("depot/1", "", [{ label: "plan", key: "{secret}/1" }])));
  const alice = await connect({ token: async () => cluster.runCerts("token", "alice", "--read", "depot/", "--write", "truck/") });
  await alice.update(async (tx) => tx.put("truck/1", (await tx.get("depot/1")).value), { idempotencyKey: "k" });
  const forbidden: ((tx: Transaction) => unknown)[] = [
    (tx) => tx.get("{secret}/1"),
    (tx) => tx.getCounter("{secret}/1", "n"),
    (tx) => tx.scan("{secret}/"),
    (tx) => tx.traverse(["depot/1"]),
    (tx) => tx.put("depot/1", ""),
    (tx) => tx.add("depot/1", "n", 1),
  ];
  for (const body of forbidden) await assert.rejects(alice.update(body), denied, String(body));
  await assert.rejects(alice.watch({ prefixes: ["{secret}/"] })[Symbol.asyncIterator]().next(), denied);
  await assert.rejects(alice.watch({ traversal: { roots: ["depot/1"] } })[Symbol.asyncIterator]().next(), denied);
  await assert.rejects(alice.watch({ query: { prefix: "{secret}/" } })[Symbol.asyncIterator]().next(), denied);

  // A denied key that came from a stale read causes a rerun.
  for (const access of [(tx: Transaction, key: string) => tx.get(key), (tx: Transaction, key: string) => tx.put(key, "")]) {
    await admin.update((tx) => tx.put("depot/pointer", "{secret}/1"));
    await alice.view((tx) => tx.get("depot/pointer"));
    await alice.update(async (tx) => {
      const key = (await tx.get("depot/pointer")).text();
      if (key === "") return;
      await admin.update((other) => other.put("depot/pointer", ""));
      await access(tx, key);
    });
  }

  // A revocation also ends what is already open.
  const frames = alice.watch({ keys: ["depot/1"] })[Symbol.asyncIterator]();
  await frames.next();
  cluster.runCerts("revoke", "alice");
  await assert.rejects(frames.next(), /revoked/);
});

test("a range right covers the queries, watches and objects of one depot", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0", "--tls");
  context.after(() => cluster.stop());
  const connect = async (...rights: string[]) => {
    const token = cluster.runCerts("token", "user", ...rights);
    const client = await Client.connect({ urls: cluster.listUrls("https"), tls: { ca: cluster.readCertificateFile("ca.pem") }, token });
    context.after(() => client.close());
    return client;
  };
  const admin = await connect("--admin");
  const dispatcher = await connect("--read-range", 'shipment/: depot = "leeds"', "--write", "note/");
  const setDepot = (key: string, depot: string) => admin.update((tx) => tx.put(key, JSON.stringify({ depot })));
  await admin.createIndex({ name: "board", prefix: "shipment/", fields: ["depot"] });
  await Promise.all([setDepot("shipment/1", "leeds"), setDepot("shipment/2", "leeds"), setDepot("shipment/3", "york")]);
  const query = { index: "board", equal: ["leeds"] };
  const denied = { code: "permission_denied" };
  assert.equal((await dispatcher.view((tx) => tx.query(query))).objects.length, 2);
  assert.equal(await dispatcher.view((tx) => tx.count(query)), 2);
  assert.equal((await dispatcher.view((tx) => tx.traverse(["shipment/1"]))).length, 1);
  await assert.rejects(dispatcher.view((tx) => tx.query({ index: "board", equal: ["york"] })), denied);
  await assert.rejects(dispatcher.view((tx) => tx.get("shipment/3")), denied);

  const frames = dispatcher.watch({ query })[Symbol.asyncIterator]();
  const readFrame = async () => (await frames.next()).value as Frame;
  while ((await readFrame()).members.length < 2);
  // An object that leaves between the query and its read causes a rerun, not a denial.
  const keys = await dispatcher.update(async (tx) => {
    const page = await tx.query({ ...query, keysOnly: true });
    if (page.keys.length === 2) await setDepot("shipment/2", "york");
    tx.put("note/1", String((await tx.getMany(page.keys)).length));
    return page.keys;
  });
  assert.deepEqual(keys, ["shipment/1"]);
  const { removed, objects } = await readFrame();
  assert.deepEqual([removed, objects], [["shipment/2"], []]);
  await frames.return?.();
  await assert.rejects(dispatcher.view((tx) => tx.get("shipment/2")), denied);

  // A view drops the copy of an object that has left, and needs one rerun although another leaves during each.
  const leavingKeys = ["shipment/5", "shipment/6", "shipment/7"];
  for (const key of leavingKeys) await setDepot(key, "leeds");
  const listedKeys = await dispatcher.view(async (tx) => {
    await tx.get("shipment/1");
    const page = await tx.query(query);
    await setDepot(leavingKeys.pop()!, "york");
    return page.keys;
  });
  assert.deepEqual(listedKeys, ["shipment/1", "shipment/5", "shipment/6"]);
  await setDepot("shipment/5", "york");

  // An object that is back before the view's validation causes a rerun too.
  await setDepot("shipment/4", "leeds");
  let runCount = 0;
  await dispatcher.view(async (tx) => {
    const page = await tx.query({ ...query, keysOnly: true });
    if (runCount++ > 0) return tx.getMany(page.keys);
    await setDepot("shipment/4", "york");
    return tx.get("shipment/4").finally(() => setDepot("shipment/4", "leeds"));
  });
  assert.ok(runCount > 1);
});
