// The TypeScript rows of BenchmarkInterfaces in internal/server/gateway. Run it with `npm run bench`.
import { Client } from "@dalmoor-freight/qgraph";
import { TestCluster } from "../test/cluster.js";

const durationMs = 2000;
const inputs = [
  { name: "1x200B", objectCount: 1, valueBytes: 200 },
  { name: "1000x200B", objectCount: 1000, valueBytes: 200 },
  { name: "1x1MB", objectCount: 1, valueBytes: 1_000_000 },
];

async function measureCalls(name: string, call: () => Promise<unknown>): Promise<void> {
  const latenciesMs: number[] = [];
  const cpuBefore = process.cpuUsage();
  for (const endMs = performance.now() + durationMs; performance.now() < endMs; ) {
    const startMs = performance.now();
    await call();
    latenciesMs.push(performance.now() - startMs);
  }
  const { user, system } = process.cpuUsage(cpuBefore);
  const medianMs = latenciesMs.sort((first, second) => first - second)[latenciesMs.length >> 1]!;
  console.log(`${name}/TypeScript\t${medianMs.toFixed(3)} p50-ms\t${((user + system) / 1000 / latenciesMs.length).toFixed(3)} client-cpu-ms`);
}

const cluster = await TestCluster.start("dev", "--servers", "5");
try {
  const client = await Client.connect({ urls: cluster.listUrls(), cacheBytes: 0 });
  for (const { name, objectCount, valueBytes } of inputs) {
    const keys = Array.from({ length: objectCount }, (_, index) => `${name}/${index}`);
    const value = crypto.randomUUID().repeat(Math.ceil(valueBytes / 36)).slice(0, valueBytes);
    await measureCalls(`${name}/write`, () => client.update((tx) => keys.forEach((key) => tx.put(key, value))));
    await measureCalls(`${name}/read`, () => client.view((tx) => tx.getMany(keys)));
  }
  client.close();
} finally {
  await cluster.stop();
}
