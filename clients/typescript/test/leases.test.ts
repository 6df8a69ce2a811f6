import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { after, before, describe, mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { create } from "@bufbuild/protobuf";
import { Client, type Transaction } from "@dalmoor-freight/qgraph";
import { Connection } from "../dist/connection.js";
import { type LockGrant, type Request, type RequestBatch, RequestBatchSchema } from "../dist/wire.js";
import { TestCluster } from "./cluster.js";

const maxLeaseMs = 4000;

/** Collects what the update that runs in this context posts to its connection, and the last lock that it gets. */
const observations = new AsyncLocalStorage<{ posted: RequestBatch; grant?: LockGrant }>();

let cluster: TestCluster;
let slowClient: Client;
let fastClient: Client;

before(async () => {
  const { call, post } = Connection.prototype;
  mock.method(Connection.prototype, "post", function (this: Connection, edit: (batch: RequestBatch) => void) {
    const batch = observations.getStore()?.posted;
    if (batch) edit(batch);
    post.call(this, edit);
  });
  mock.method(Connection.prototype, "call", async function (this: Connection, request: Request, cache?: Connection["cache"]) {
    const observed = observations.getStore();
    const response = await call.call(this, request, cache);
    if (observed && response.grant) observed.grant = response.grant;
    return response;
  });
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  slowClient = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 120_000 });
  fastClient = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 120_000 });
});

after(async () => {
  slowClient?.close();
  fastClient?.close();
  await cluster.stop();
});

/**
 * Runs an update of key whose function has stepCount steps of stepMs, and reads a new object between two steps. Each run
 * starts a fast update of key. The third run follows a lock's grant. isReleased says whether the client has released that
 * lock before the run, and hasCommitted whether its fast update has committed within the first step, or within 3/4 of maxLeaseMs.
 * That time counts from the end of the second run, which precedes the lease, so a stall cannot make it true.
 */
async function observeLockedRun(key: string, stepCount: number, stepMs: number, isFirstRunFast = false) {
  await fastClient.update((tx) => tx.putJson(key, 0));
  const startSignals = Array.from({ length: 3 }, () => {
    let resolve = () => {};
    return { promise: new Promise<void>((resolvePromise) => (resolve = resolvePromise)), resolve };
  });
  const fastUpdates = startSignals.map(({ promise }) => promise.then(() => fastClient.update(async (tx) => tx.putJson(key, (await tx.getJson<number>(key)) + 1))));
  let runCount = 0;
  let secondRunEndedAtMs = 0;
  const committedAtMs = fastUpdates[2]!.then(() => performance.now());
  let isReleased = false;
  const observed: { posted: RequestBatch; grant?: LockGrant } = { posted: create(RequestBatchSchema) };
  const runSlowly = async (tx: Transaction) => {
    if (runCount === startSignals.length) return;
    const { posted, grant } = observed;
    isReleased = posted.releases.splice(0).some(({ transaction, shards }) => transaction === grant?.lock && isDeepStrictEqual(shards, grant.shards));
    tx.putJson(key, (await tx.getJson<number>(key)) + 1);
    const runIndex = runCount++;
    startSignals[runIndex]!.resolve();
    if (isFirstRunFast && runIndex === 0) return fastUpdates[0];
    for (let step = 0; step < stepCount; step++) {
      if (step > 0) await tx.getMany([`cold/${key}/${runIndex}/${step}`]);
      await sleep(stepMs);
    }
    if (runIndex === 1) secondRunEndedAtMs = performance.now();
  };
  await observations.run(observed, () => slowClient.update(runSlowly));
  assert.equal(runCount, startSignals.length);
  await Promise.all(fastUpdates);
  return { isReleased, hasCommitted: (await committedAtMs) - secondRunEndedAtMs < Math.min(stepMs, 0.75 * maxLeaseMs) };
}

describe("the lock of a slow update", { concurrency: true }, () => {
  test("is released if the function sends no request for longer than the lease", async () => {
    assert.equal((await observeLockedRun("gap", 1, 1.125 * maxLeaseMs)).isReleased, true);
  });

  test("is released if the function outlasts the renewals of the lease", async () => {
    assert.equal((await observeLockedRun("total", 5, 0.625 * maxLeaseMs)).isReleased, true);
  });

  test("is not requested for ever", async () => {
    await fastClient.update((tx) => tx.putJson("starving", 0));
    const runSlowly = async (tx: Transaction) => {
      tx.putJson("starving", (await tx.getJson<number>("starving")) + 1);
      const fastUpdate = fastClient.update((other) => other.putJson("starving", 0));
      await sleep(1.125 * maxLeaseMs);
      await fastUpdate;
    };
    await assert.rejects(slowClient.update(runSlowly), { code: "too_large" });
  });

  test("is kept if only one of the last two runs was slow", async () => {
    assert.deepEqual(await observeLockedRun("alternating", 1, 1.125 * maxLeaseMs, true), { isReleased: false, hasCommitted: false });
  });

  test("is kept if the function's reads renew the lease", async () => {
    assert.deepEqual(await observeLockedRun("renewed", 3, 0.5 * maxLeaseMs), { isReleased: false, hasCommitted: false });
    assert.equal(await fastClient.view((tx) => tx.getJson<number>("renewed")), 4);
  });
});
