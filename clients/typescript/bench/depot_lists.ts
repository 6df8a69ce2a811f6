// The TypeScript column of bench/depotlists. Its arguments are a server's URL and the number of depots.
import { Client, type WatchOptions } from "@dalmoor-freight/qgraph";

const [url, depotCount] = [process.argv[2]!, Number(process.argv[3])];
const client = await Client.connect({ urls: [url] });
const drawNumber = () => Math.floor(Math.random() * depotCount);
const drawDepot = () => ({ index: "board", equal: [`d${drawNumber()}`] });

async function readFirstFrame(options: WatchOptions): Promise<void> {
  for await (const _ of client.watch(options)) return;
}

const calls: Record<string, () => Promise<unknown>> = {
  page: () => client.view((tx) => tx.query({ ...drawDepot(), limit: 20 })),
  search: () => client.view((tx) => tx.query({ index: "words", equal: [`MÜLLER${drawNumber()}`], limit: 20 })),
  sum: () => client.view((tx) => tx.sum(drawDepot(), "weight")),
  "live page": () => readFirstFrame({ query: { ...drawDepot(), limit: 20 } }),
  "live sum": () => readFirstFrame({ query: drawDepot(), sum: "weight" }),
  "live traversal": () => readFirstFrame({ query: { ...drawDepot(), limit: 20 }, traversal: {} }),
};
for (const [name, call] of Object.entries(calls)) {
  const latenciesMs: number[] = [];
  while (latenciesMs.length < 21) {
    const startMs = performance.now();
    await call();
    latenciesMs.push(performance.now() - startMs);
  }
  latenciesMs.sort((first, second) => first - second);
  console.log(`| ${name}, TypeScript | ${latenciesMs[10]!.toFixed(1)} (${latenciesMs[20]!.toFixed(1)}) |`);
}
client.close();
