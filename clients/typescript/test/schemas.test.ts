import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, hasCode } from "@dalmoor-freight/qgraph";
import { TestCluster, waitUntil } from "./cluster.js";

test("a schema refuses bad writes, also in a batch, and lists the existing violations", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  context.after(() => cluster.stop());
  const client = await Client.connect({ urls: cluster.listUrls() });
  context.after(() => client.close());
  const putWeight = (key: string, weightKg: unknown) => client.update(async (tx) => (await tx.getMany([key]), tx.putJson(key, { weightKg })));
  await putWeight("shipment/old", "heavy");
  const { version } = await client.listSchemas();
  const schema = { properties: { weightKg: { type: "integer" } } };
  await assert.rejects(client.setSchema("shipment/", { requird: [] }), { code: "invalid" });
  await client.setSchema("shipment/", schema, { expectedVersion: version });
  await assert.rejects(putWeight("shipment/1", "5"), { code: "invalid", message: /"shipment\/1" violates the schema of "shipment\/" at "\/weightKg"/ });

  const weights = Array.from({ length: 200 }, (_, index) => (index % 10 === 5 ? "bad" : index));
  const results = await Promise.all(weights.map((weight) => putWeight("shipment/1", weight).then(() => weight, (error) => hasCode(error, "invalid") && "refused")));
  assert.deepEqual(results, weights.map((weight) => (weight === "bad" ? "refused" : weight)));

  await waitUntil(async () => (await client.listSchemas()).schemas[0]!.state === "invalid");
  const { document, violationCount, violations } = (await client.listSchemas()).schemas[0]!;
  assert.deepEqual([JSON.parse(document), violationCount], [schema, 1]);
  assert.deepEqual(violations, [{ key: "shipment/old", path: "/weightKg", message: "got string, want integer" }]);
  await assert.rejects(client.dropSchema("shipment/", { expectedVersion: version }), { code: "outdated_version" });
  await client.dropSchema("shipment/");
  await putWeight("shipment/1", "5");
  await assert.rejects(client.dropSchema("shipment/"), { code: "not_found" });
});
