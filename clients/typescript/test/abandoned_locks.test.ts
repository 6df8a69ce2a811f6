import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Client, type Transaction } from "@dalmoor-freight/qgraph";
import { Connection } from "../dist/connection.js";
import { type Request, type RequestBatch, RequestBatchSchema, type Response } from "../dist/wire.js";
import { TestCluster } from "./cluster.js";

test("an update that is aborted while it waits for a lock releases the grant", async (context) => {
  const cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  context.after(() => cluster.stop());
  const connect = async () => {
    const client = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 60_000 });
    context.after(() => client.close());
    return client;
  };
  const [client, otherClient] = [await connect(), await connect()];
  await otherClient.update((tx) => tx.put("input", ""));
  const controller = new AbortController();
  const { call, post } = Connection.prototype;
  let lockCall: Promise<Response> | undefined;
  let needsConflict = false;
  context.mock.method(Connection.prototype, "call", async function (this: Connection, request: Request) {
    if (request.operation.case === "commit" && needsConflict) {
      needsConflict = false;
      await otherClient.update((tx) => tx.put("input", "changed"));
    }
    const response = call.call(this, request);
    if (request.operation.case === "lock" && request.operation.value.parts.some(({ writes }) => writes[0]?.key === "output")) {
      lockCall = response;
      controller.abort();
    }
    return response;
  });
  const posted = create(RequestBatchSchema);
  context.mock.method(Connection.prototype, "post", function (this: Connection, edit: (batch: RequestBatch) => void) {
    edit(posted);
    post.call(this, edit);
  });
  const update = async (tx: Transaction) => {
    await tx.get("input");
    tx.put("output", "");
    needsConflict = true;
  };
  await assert.rejects(client.update(update, { signal: controller.signal }), { code: "aborted" });
  const grant = (await lockCall)?.grant;
  assert(grant?.lock, "the server has granted no lock");
  await setImmediate();
  assert.deepEqual(posted.releases.find(({ transaction }) => transaction === grant.lock)?.shards, grant.shards);
});
