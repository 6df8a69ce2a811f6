import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "@dalmoor-freight/qgraph";
import { create } from "@bufbuild/protobuf";
import { createAttemptId, formatAttempt } from "../dist/attempt.js";
import { Connection } from "../dist/connection.js";
import { CommitSchema, type Request } from "../dist/wire.js";
import { TestCluster } from "./cluster.js";

let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  client = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 30_000 });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

test("the shards in an attempt's text ascend from the retaining shard", () => {
  const commit = create(CommitSchema, { attemptTime: 1n, attemptNonce: 2n, retainingShard: 2, parts: [{ shard: 0 }, { shard: 2 }, { shard: 7 }] });
  assert.equal(formatAttempt(3n, commit), "1-0000000000000002.0000000000000003.Agc");
});

test("a nonce is derived from its time and secret as the server does it", () => {
  assert.equal(createAttemptId("commit", 1n, 2n).attemptNonce, 0xbbd68c7654ecfd7bn);
  assert.equal(createAttemptId("call", 1n, 2n).attemptNonce, 0x5c588c7654ecfd7bn);
});

test("a group is refused if the server tells no binary version", async (context) => {
  await client.update((tx) => tx.put("truck/1", "value"));
  const { call } = Connection.prototype;
  context.mock.method(Connection.prototype, "call", function (this: Connection, request: Request) {
    this.welcome.binaryVersion = 0;
    return call.call(this, request);
  });
  await assert.rejects(client.update((tx) => tx.setGroup("truck/1", "depot")), { code: "unavailable", message: /until every server has been upgraded/ });
});

test("an operation of version 2 is unavailable if the server tells no binary version", async (context) => {
  const { call } = Connection.prototype;
  context.mock.method(Connection.prototype, "call", function (this: Connection, request: Request) {
    this.welcome.binaryVersion = 0;
    return call.call(this, request);
  });
  await assert.rejects(client.listIndexes(), { code: "unavailable", message: /until it has been upgraded/ });
});
