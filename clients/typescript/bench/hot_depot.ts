// 50 clients in 10 processes reassign shipments between the trucks of one depot, with a round trip of 1 ms.
// One reassignment in ten uses a truck of another depot.
// Run it with `npm run build && npx tsx bench/hot_depot.ts [RATE] [SECONDS]`.
import { Client, type Transaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "../test/cluster.js";
import { drawIndex, formatPercentile, type Load, runChildren, runLoad, runProgram } from "./load.js";

const [rate = 2000, seconds = 10] = process.argv.slice(2).map(Number);
const [processCount, truckCount, shipmentsPerTruck, otherDepotCount] = [10, 12, 8, 200];
const value = "x".repeat(200);

interface Job extends Load {
  depot: string;
}

function createDepot(tx: Transaction, depot: string): void {
  tx.put(depot, value);
  for (let truck = 0; truck < truckCount; truck++) {
    const refs = Array.from({ length: shipmentsPerTruck }, (_, index) => ({ label: "shipment", key: `${depot}/shipment/${truck}/${index}` }));
    for (const { key } of refs) tx.put(key, value);
    tx.put(`${depot}/truck/${truck}`, value, refs);
  }
}

async function reassignShipment(tx: Transaction, depot: string, firstTruck: string, secondTruck: string): Promise<void> {
  const [first, second] = await tx.getMany([firstTruck, secondTruck, depot]);
  const [source, target] = first.refs.length < second.refs.length ? [second, first] : [first, second];
  const shipment = await tx.get(source.refs[0]!.key);
  tx.put(shipment.key, value);
  tx.put(source.key, value, source.refs.slice(1));
  tx.put(target.key, value, [...target.refs, source.refs[0]!]);
  tx.put(depot, value);
}

function runJob(job: Job) {
  return runLoad(job, (client) => {
    const first = drawIndex(truckCount);
    const second = (first + 1 + drawIndex(truckCount - 1)) % truckCount;
    const secondDepot = Math.random() < 0.1 ? `other${drawIndex(otherDepotCount)}` : job.depot;
    return client.update((tx) => reassignShipment(tx, job.depot, `${job.depot}/truck/${first}`, `${secondDepot}/truck/${second}`));
  });
}

async function measureDepot(urls: string[], depot: string): Promise<void> {
  const client = await Client.connect({ urls });
  const others = Array.from({ length: otherDepotCount }, (_, index) => `other${index}`);
  for (const name of [depot, ...others]) await client.update((tx) => createDepot(tx, name));
  client.close();
  const job: Job = { urls, depot, rate, warmUpMs: 6000, durationMs: 1000 * seconds, timeoutMs: 3000 };
  const report = await runChildren(processCount, job);
  console.log(
    `${depot}: ${Math.round(report.latenciesMs.length / seconds)} txn/s,`,
    `p50 ${formatPercentile(report, 50)} ms, p99 ${formatPercentile(report, 99)} ms, ${report.errors.length} errors`,
    report.errors[0] ?? "",
  );
}

await runProgram(async () => {
  const cluster = await TestCluster.start("dev", "--servers", "5", "--latency", "0.5ms");
  try {
    await measureDepot(cluster.listUrls(), "depot");
  } finally {
    await cluster.stop();
  }
}, runJob);
