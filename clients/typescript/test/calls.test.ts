import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { Client, FunctionError, hasCode, PendingError, ResultDecodeError } from "@dalmoor-freight/qgraph";
import { TestCluster, waitUntil } from "./cluster.js";

let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "3", "--fault-tolerance", "1");
  cluster.runCommand("function", "deploy", fileURLToPath(new URL("../../../test/e2e/testdata/calls", import.meta.url)));
  client = await Client.connect({ urls: cluster.listUrls() });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

const decodeNumber = (result: Uint8Array | undefined) => Number(new TextDecoder().decode(result));

test("concurrent calls on a moving key each return their own result", async () => {
  await client.update((tx) => tx.put("hot", "0"));
  const results: number[] = [];
  for (const group of ["a", "b", "c", "d"]) {
    const calls = Array.from({ length: 25 }, () => client.call("increment", "hot", "hot"));
    await client.update((tx) => tx.setGroup("hot", group));
    results.push(...(await Promise.all(calls)).map(decodeNumber));
  }
  results.sort((first, second) => first - second);
  assert.deepEqual(results, results.map((_, index) => index + 1));
});

test("a repeated idempotency key returns the stored result, and refuses another argument", async () => {
  for (let count = 0; count < 2; count++) assert.equal(await client.callJson("increment", "7", 7, { idempotencyKey: "a" }), 1);
  await assert.rejects(client.callJson("increment", "7", 8, { idempotencyKey: "a" }), { code: "idempotency_key_reused" });
});

test("a result that is not JSON is reported as committed", async () => {
  for (const value of [new TextEncoder().encode("booked"), Uint8Array.of(0x22, 0xff, 0x22)]) {
    await client.update((tx) => tx.put("9", value));
    const error = await client.callJson("consume", "9", 9).catch((error: unknown) => error);
    assert.ok(error instanceof ResultDecodeError, String(error));
    assert.deepEqual([error.committed, error.result], [true, value]);
    assert.equal((await client.view((tx) => tx.getMany(["9"])))[0].exists, false);
  }
});

test("a function's error has a code", async () => {
  await assert.rejects(client.call("put-and-fail", "a", "a"), { code: "function_failed", functionCode: "over_capacity" });
  await assert.rejects(client.call("get", "a", "a"), (error) => error instanceof FunctionError && hasCode(error, "not_found"));
  await assert.rejects(client.call("absent", "a"), { functionCode: "unknown_function" });
  await assert.rejects(client.call("bad name", "a"), { code: "invalid" });
  await assert.rejects(client.call("get", "a", { key: "a" } as never), { code: "invalid" });
  await assert.rejects(client.call("get", "a", "\ud800"), { code: "invalid", message: /lone surrogate/ });
  await assert.rejects(client.call("get", "a", new Uint8Array(2 << 20)), { code: "too_large" });
});

test("a call whose reply is lost resolves to its result", async () => {
  const controller = new AbortController();
  const call = client.call("consume", "job", "job", { signal: controller.signal }).catch((error: unknown) => error);
  await client.call("get-caller", "job");
  controller.abort();
  const error = await call;
  assert.ok(error instanceof PendingError);
  await client.update((tx) => tx.put("job", "42"));
  await waitUntil(async () => !(await client.view((tx) => tx.getMany(["job"])))[0].exists);
  assert.equal(decodeNumber(await client.resolveCall(error.attempt)), 42);
});
