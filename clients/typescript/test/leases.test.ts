import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@dalmoor-freight/qgraph";
import { TestCluster } from "./cluster.js";

const maxLeaseMs = 4000;

let cluster: TestCluster;
let slowClient: Client;
let fastClient: Client;

before(async () => {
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
 * starts a fast update of key. The result says whether that of the third run, which follows a lock's grant, has
 * committed within the first step, or within 3/4 of maxLeaseMs if that is shorter.
 */
async function commitsDuringLockedRun(key: string, stepCount: number, stepMs: number, isFirstRunFast = false): Promise<boolean> {
  await fastClient.update((tx) => tx.putJson(key, 0));
  const startSignals = Array.from({ length: 3 }, () => {
    let resolve = () => {};
    return { promise: new Promise<void>((resolvePromise) => (resolve = resolvePromise)), resolve };
  });
  const fastUpdates = startSignals.map(({ promise }) => promise.then(() => fastClient.update(async (tx) => tx.putJson(key, (await tx.getJson<number>(key)) + 1))));
  let runCount = 0;
  let hasCommitted: Promise<boolean> | undefined;
  await slowClient.update(async (tx) => {
    if (runCount === startSignals.length) return;
    tx.putJson(key, (await tx.getJson<number>(key)) + 1);
    const runIndex = runCount++;
    startSignals[runIndex]!.resolve();
    hasCommitted = Promise.race([fastUpdates[runIndex]!.then(() => true), sleep(Math.min(stepMs, 0.75 * maxLeaseMs), false)]);
    if (isFirstRunFast && runIndex === 0) return fastUpdates[0];
    for (let step = 0; step < stepCount; step++) {
      if (step > 0) await tx.getMany([`cold/${key}/${runIndex}/${step}`]);
      await sleep(stepMs);
    }
  });
  assert.equal(runCount, startSignals.length);
  await Promise.all(fastUpdates);
  return hasCommitted!;
}

describe("the lock of a slow update", { concurrency: true }, () => {
  test("is released if the function sends no request for longer than the lease", async () => {
    assert.equal(await commitsDuringLockedRun("gap", 1, 1.125 * maxLeaseMs), true);
  });

  test("is released if the function outlasts the renewals of the lease", async () => {
    assert.equal(await commitsDuringLockedRun("total", 5, 0.625 * maxLeaseMs), true);
  });

  test("is kept if only one of the last two runs was slow", async () => {
    assert.equal(await commitsDuringLockedRun("alternating", 1, 1.125 * maxLeaseMs, true), false);
  });

  test("is kept if the function's reads renew the lease", async () => {
    assert.equal(await commitsDuringLockedRun("renewed", 3, 0.5 * maxLeaseMs), false);
    assert.equal(await fastClient.view((tx) => tx.getJson<number>("renewed")), 4);
  });
});
