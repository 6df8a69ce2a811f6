import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Client } from "@dalmoor-freight/qgraph";
import { create, toBinary } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import { createAttemptId, formatAttempt } from "../dist/attempt.js";
import { CommitSchema, WelcomeSchema } from "../dist/wire.js";

test("an attempt's text starts with the retaining shard", () => {
  const commit = create(CommitSchema, { attemptTime: 1n, attemptNonce: 2n, retainingShard: 2, parts: [{ shard: 0 }, { shard: 2 }, { shard: 7 }] });
  assert.equal(formatAttempt(3n, commit), "1-0000000000000002.0000000000000003.AgAH");
});

test("a nonce is derived from its time and secret as the server does it", () => {
  assert.equal(createAttemptId("commit", 1n, 2n).attemptNonce, 0xbbd68c7654ecfd7bn);
  assert.equal(createAttemptId("call", 1n, 2n).attemptNonce, 0x5c588c7654ecfd7bn);
});

test("a server at cluster version 1 is refused", async (context) => {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (socket) => socket.send(toBinary(WelcomeSchema, create(WelcomeSchema, { clusterId: 1n, shardCount: 1 }))));
  await once(server, "listening");
  const urls = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
  await assert.rejects(Client.connect({ urls }), { code: "unavailable", message: /first upgrade every server to release b69ded6/ });
});
