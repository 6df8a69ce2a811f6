// The TypeScript column of bench/depotlists. Its arguments are a server's URL, the number of depots, and the shipments of each.
// It makes the call that each line of its input names, and prints an empty line when it is ready for the next.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, type WatchOptions } from "@dalmoor-freight/qgraph";

const [url, depotCount, shipmentCount] = [process.argv[2]!, Number(process.argv[3]), Number(process.argv[4])];
const client = await Client.connect({ urls: [url], token: process.env.QGRAPH_TOKEN!, tls: { ca: readFileSync(process.env.QGRAPH_TLS_CA!, "utf8") } });
const drawNumber = (limit = depotCount) => Math.floor(Math.random() * limit);
const drawDepot = () => ({ index: "board", equal: [`d${drawNumber()}`] });
const drawKey = (depot = drawNumber()) => `shipment/${depot * shipmentCount + drawNumber(shipmentCount)}`;

async function readFirstFrame(options: WatchOptions): Promise<void> {
  for await (const _ of client.watch(options)) return;
}

const calls: Record<string, () => Promise<unknown>> = {
  get: (key = drawKey()) => client.view((tx) => tx.get(key)),
  page: (depot = drawDepot()) => client.view((tx) => tx.query({ ...depot, limit: 20 })),
  search: (word = `MÜLLER${drawNumber()}`) => client.view((tx) => tx.query({ index: "words", equal: [word], limit: 20 })),
  sum: (depot = drawDepot()) => client.view((tx) => tx.sum(depot, "weight")),
  "live page": () => readFirstFrame({ query: { ...drawDepot(), limit: 20 } }),
  "live sum": () => readFirstFrame({ query: drawDepot(), sum: "weight" }),
  "live traversal": () => readFirstFrame({ query: { ...drawDepot(), limit: 20 }, traversal: {} }),
  patch: (key = drawKey()) => client.update((tx) => tx.patchJson(key, [{ op: "replace", path: "/due", value: drawNumber(2 ** 31) }])),
  put: (depot = drawNumber(), key = drawKey(depot)) =>
    client.update((tx) => tx.putJson(key, { depot: `d${depot}`, due: drawNumber(2 ** 31), weight: 0, words: ["Steel"] })),
};
console.log();
for await (const name of createInterface({ input: process.stdin })) {
  await calls[name]!();
  console.log();
}
client.close();
