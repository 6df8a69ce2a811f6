// The client's CPU for the reassignment of `qgraph bench regional --groups`, in a closed loop.
// Run it with `npm run build && npx tsx bench/reassignment.ts [CONCURRENCY]`.
import assert from "node:assert/strict";
import { Client, type GraphObject, type Transaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "../test/cluster.js";
import { drawIndex } from "./load.js";

const [depotCount, trucksPerDepot, shipmentsPerTruck] = [400, 12, 8];
const [warmUpMs, durationMs] = [3000, 4000];
const concurrency = Number(process.argv[2] ?? 64);
const notes = "x".repeat(150);

const listKeys = (prefix: string, count: number) => Array.from({ length: count }, (_, index) => `${prefix}/${index}`);

function loadDepot(tx: Transaction, depot: string): void {
  const put = (key: string, label: string, referents: string[]) => {
    tx.putJson(key, { count: 0, updated: Date.now(), notes }, referents.map((referent) => ({ label, key: referent })));
    tx.setGroup(key, depot);
  };
  const trucks = listKeys(`truck/${depot}`, trucksPerDepot);
  put(depot, "truck", trucks);
  for (const truck of trucks) {
    const shipments = listKeys(`load/${truck}`, shipmentsPerTruck);
    put(truck, "shipment", shipments);
    for (const shipment of shipments) put(shipment, "truck", [truck]);
  }
}

/** Moves the oldest shipment of the fuller truck to the other one. */
async function reassignShipment(tx: Transaction, depotKey: string, truckKeys: [string, string]): Promise<void> {
  const [depot, ...trucks] = await tx.getMany([depotKey, ...truckKeys]);
  const [source, target] = trucks[0].refs.length < trucks[1].refs.length ? [trucks[1], trucks[0]] : trucks;
  const shipment = await tx.get(source.refs[0]!.key);
  const update = (object: GraphObject, refs = object.refs) => {
    const value = object.json<{ count: number }>();
    tx.putJson(object.key, { ...value, count: value.count + 1, updated: Date.now() }, refs);
  };
  update(shipment, [{ label: "truck", key: target.key }]);
  update(source, source.refs.slice(1));
  update(target, [...target.refs, source.refs[0]!]);
  update(depot);
}

const cluster = await TestCluster.start("dev", "--servers", "5");
try {
  const [loader, client] = await Promise.all([0, 1].map(() => Client.connect({ urls: cluster.listUrls() })));
  const depots = listKeys("depot", depotCount);
  for (const depot of depots) await loader!.update((tx) => loadDepot(tx, depot));
  let commitCount = 0;
  const runFor = (runMs: number) => {
    const endMs = performance.now() + runMs;
    const runWorker = async () => {
      for (; performance.now() < endMs; commitCount++) {
        const [depot, first] = [depots[drawIndex(depotCount)]!, drawIndex(trucksPerDepot)];
        const second = (first + 1 + drawIndex(trucksPerDepot - 1)) % trucksPerDepot;
        await client!.update((tx) => reassignShipment(tx, depot, [`truck/${depot}/${first}`, `truck/${depot}/${second}`]));
      }
    };
    return Promise.all(Array.from({ length: concurrency }, runWorker));
  };
  await runFor(warmUpMs);
  const [cpuBefore, warmUpCount] = [process.cpuUsage(), commitCount];
  await runFor(durationMs);
  const { user, system } = process.cpuUsage(cpuBefore);
  const measuredCount = commitCount - warmUpCount;
  const stored = await loader!.view((tx) => tx.getMany(depots));
  assert.equal(stored.reduce((sum, depot) => sum + depot.json<{ count: number }>().count, 0), commitCount);
  console.log(`${Math.round((measuredCount * 1000) / durationMs)} txn/s, ${Math.round((user + system) / measuredCount)} us of client CPU per commit`);
  loader!.close();
  client!.close();
} finally {
  await cluster.stop();
}
