import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type ClientOptions, type Transaction } from "@dalmoor-freight/qgraph";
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
