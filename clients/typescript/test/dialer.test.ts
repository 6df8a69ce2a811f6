import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Connection } from "../dist/connection.js";
import { openFirst } from "../dist/dialer.js";

async function failAfter(delayMs: number, signal?: AbortSignal): Promise<Connection> {
  await sleep(delayMs, undefined, { signal });
  throw new Error("handshake timed out");
}

test("a silent server does not hide a server that returns", async (context) => {
  const connection = {} as Connection;
  let dialCount = 0;
  const opening = openFirst(["silent", "restarting"], async (server) => {
    if (server === "silent") return failAfter(20_000, context.signal);
    if (++dialCount < 3) throw new Error("connection refused");
    return connection;
  });
  assert.equal(await opening, connection);
});

test("dials end once every server has failed", async () => {
  let dialCount = 0;
  const opening = openFirst(["refusing", "silent"], async (server) => {
    dialCount++;
    return failAfter(server === "silent" ? 1200 : 0);
  });
  await assert.rejects(opening, { code: "unavailable" });
  const finalCount = dialCount;
  await sleep(1200);
  assert.equal(dialCount, finalCount);
});
