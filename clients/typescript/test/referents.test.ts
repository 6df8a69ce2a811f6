import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { Client } from "@dalmoor-freight/qgraph";
import NodeWebSocket from "ws";
import { RequestBatchSchema } from "../dist/wire.js";
import { TestCluster } from "./cluster.js";

test("a reference that updates follow needs no request of its own, and its object is validated", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  const [client, other] = await Promise.all([0, 1].map(() => Client.connect({ urls: cluster.listUrls(), cacheBytes: 0 })));
  context.after(async () => (client!.close(), other!.close(), await cluster.stop()));
  await other!.update((tx) => {
    tx.put("{d}/truck", "", ["{d}/first", "{d}/second"].map((key) => ({ label: "load", key })));
    for (const key of ["{d}/first", "{d}/second"]) tx.putJson(key, 0);
  });
  const incrementSecondLoad = (betweenReads = async () => {}) =>
    client!.update(async (tx) => {
      const { key } = (await tx.get("{d}/truck")).refs[1]!;
      await betweenReads();
      tx.putJson(key, (await tx.getJson<number>(key)) + 1);
    });
  await incrementSecondLoad();

  const send = context.mock.method(NodeWebSocket.prototype, "send");
  await incrementSecondLoad();
  const requests = send.mock.calls.flatMap((call) => fromBinary(RequestBatchSchema, call.arguments[0] as Uint8Array).requests);
  assert.deepEqual(requests.map(({ operation }) => (operation.case === "read" ? operation.value.referentPositions : operation.case)), [[0b10], "commit"]);

  let runCount = 0;
  await incrementSecondLoad(async () => void (runCount++ === 0 && (await other!.update((tx) => tx.putJson("{d}/second", 10)))));
  assert.deepEqual([runCount, await other!.view((tx) => tx.getJson("{d}/second"))], [2, 11]);
});
